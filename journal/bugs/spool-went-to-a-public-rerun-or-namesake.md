# A private spool went to a public rerun or namesake

- **Found by.** A model tester who wrote none of the code, in the rebuilt spool.
- **How it showed.** Of two spools of one scan, the longer was stored with its own options. And an append that was killed in an outage was sent to a later, public signal of its name.
- **Cause.** Twins were merged by their bytes alone, and a spool that never reached the cluster has no signal's ID.
- **Fix.** The stricter access wins. Such an append is refused if its name has been used again since its first byte, unless it waited behind the scan that began that signal, or names a project.
- **Tests.** `TestASpoolThatIsGivenAsAFile`.
- **What the next tester found.** Three more leaks and a false refusal, all in the fixes. The exemption of an append behind a first scan lasted for ever, so it now has that scan's options and is held to them. A namesake whose first version was dropped passed, so every version that is left is looked at. A replay of a scan that had been closed under its pipe lost its own `--project`. And 0.5.0's appends, which don't say what they waited behind, now learn it from the command that sends them. The tests are three more cases beside the first, and `TestAReplayOfAClosedScanKeepsTheProjectThatItNames`.
