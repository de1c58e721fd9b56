# SQL refused times as it prints them

- **Found by.** A model tester who wrote none of the code (bug 270).
- **How it showed.** `start` and `from` refused `+00`.
- **Cause.** They only gained a `T`, and ISO 8601's reader wants minutes in an offset.
- **Fix.** Each of SQL's forms of a zone is rewritten.
- **Wrong guesses, and paths not taken.** Reading them as SQL's own type would round a start to microseconds.
- **Cost.** None.
- **Test.** `TestAmendReadsItsOptionsAsTheCommandDoes`.
