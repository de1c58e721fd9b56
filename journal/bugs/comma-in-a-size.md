# A comma in a size was dropped, and a duration of 0 meant all

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `user quota bob 1,5TB` set 15 TB. `--duration 0` gave the whole signal.
- **Cause.** The library takes any comma for a mark of thousands. A request's 0 means the default.
- **Fix.** `api.ParseSize` serves the command and SQL, and refuses a comma. A duration that is given must be positive.
- **Cost.** `1,000MB` is refused too.
- **Test.** `users.txtar`, `views.txtar`, and a case each in SQL's and Python's tests.
