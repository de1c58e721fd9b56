# A SELECT saw half of a commit, or many versions of one name

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Polling `signals` beside jobs of 40 DMs mixed two jobs' versions. A join to `signals` gave up to 43 versions of one
  name.
- **Cause.** As in [080](080-statement-had-no-snapshot.md). A query that named one table was also taken to read it once.
- **Fix.** The same: one revision for the whole statement.
- **Cost.** No more.
- **Test.** `TestSQL/one_revision` in `internal/server/sql`.
