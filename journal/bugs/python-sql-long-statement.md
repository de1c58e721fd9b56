# `db.sql` failed on a long statement

- **Found by.** A model tester who wrote none of the code (bug 264).
- **How it showed.** 175 KiB raised a bare `OSError`.
- **Cause.** It was one argument of the command, and Linux limits those to 128 KiB.
- **Fix.** It goes on standard input, which `chirpdb sql -` reads.
- **Cost.** None.
- **Test.** `test_sql_has_the_errors_and_limits_of_other_calls`.
