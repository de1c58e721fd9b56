# A private spool went to a public rerun or namesake

- **Found by.** A model tester who wrote none of the code, in the rebuilt spool.
- **How it showed.** Of two spools of one scan, the longer was stored with its own options. And an append that was killed in an outage was sent to a later, public signal of its name.
- **Cause.** Twins were merged by their bytes alone, and a spool that never reached the cluster has no signal's ID.
- **Fix.** The stricter access wins. Such an append is refused if its name has been used again since its first byte, unless it waited behind the scan that began that signal, or names a project.
- **Tests.** `TestASpoolThatIsGivenAsAFile`.
