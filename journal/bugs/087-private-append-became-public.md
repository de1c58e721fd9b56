# Private samples appended to a signal whose date had passed became public

- **Found by.** A model tester that had written none of the code.
- **How it showed.** An append with `--project P1 --public-from never` succeeded, and an outsider read it.
- **Cause.** `never` is the zero date, which was taken for no date given. `none` was likewise taken for no project given.
- **Fix.** The request keeps the difference. A project alone is also refused once the signal's date has passed.
- **Cost.** Go's `IngestOptions` has `NeverPublic`.
- **Test.** `TestAnAppendIsNoMorePublicThanItAsks` in `internal/storage/store`.
