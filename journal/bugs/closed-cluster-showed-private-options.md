# A closed cluster showed the options of results that nobody could read

- **Found by.** A model tester who wrote none of the code (bug 302).
- **How it showed.** Before `catalog reopen`, an outsider saw the DM of a result that had been made private since the backup.
- **Cause.** Descriptions were judged by embargoes alone, and only samples by the closure too.
- **Fix.** Both use one rule, `access.Closure`. Others' jobs are withheld meanwhile. A listing now reads the closure with its page, since a node that had opened no version did not know of it.
- **Test.** `TestAClosedClusterShowsAUserOnlyWhatTheyHaveMadeSince`.
