# A RIGHT or FULL JOIN to `events` lost rows

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `signals RIGHT JOIN events` gave 13 rows, and the mirrored LEFT JOIN 27.
- **Cause.** The engine knows a row again by its keys, and the key of `events`, `user_name`, is not unique.
- **Fix.** A table may say that its keys repeat. A row is then known by its key and its place among the rows with that key, which a
  statement's one revision keeps steady.
- **Cost.** A scan of `events` formats each row's key.
- **Test.** `TestSQL/outer_joins` joins every view in five ways, and compares with a copy of its rows.
