# `db.sql` raised `Internal` for every error

- **Found by.** A model tester who wrote none of the code (bug 263).
- **How it showed.** A missing signal, a syntax error and a private signal were all `Internal`.
- **Cause.** The command passed on the driver's error, which has no kind.
- **Fix.** A SQLSTATE is mapped back to its kind, and a broken connection is `Unavailable`.
- **Cost.** None.
- **Test.** `test_sql_has_the_errors_and_limits_of_other_calls`.
