# An administrator's remake let a user read in a closed cluster

- **Found by.** A model tester who wrote none of the code (bug 294).
- **How it showed.** Before `catalog reopen`, Bob read a transform of Ann's recording, once an administrator had remade his result of it.
- **Cause.** The closure spared any result that its reader owned and that was made since the restore.
- **Fix.** It must also have been made by that user. A version records the administrator who made it under another's name, as `run_by`, and so does a join.
- **Test.** `TestAClosedClusterShowsAUserOnlyWhatTheyHaveMadeSince`.
