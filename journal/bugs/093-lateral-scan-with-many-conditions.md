# A lateral scan with 13 or more conditions gave no rows

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `signals s, stats(s.name) t` with 14 true conditions on `t` counted 0 rows.
- **Cause.** SQLite leaves only the first 16 constraints of a scan to the table. Beyond those it compares an argument with its hidden column
  itself, and an argument that was left out is NULL, which equals nothing.
- **Fix.** A NULL argument, given or left out, goes through the engine as an empty blob.
- **Cost.** None.
- **Test.** `TestSQL/many_conditions`, with 1 to 40 conditions on five calls.
