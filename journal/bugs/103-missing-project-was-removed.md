# With a node down, removing a project that never existed succeeded

- **Found by.** A model tester that had written none of the code.
- **How it showed.** 38 of 120 tries with a misspelt name reported success.
- **Cause.** `not_found` after any failed try was taken for that try's work.
- **Fix.** As in [101](101-drop-failed-after-it-worked.md), for projects and users.
- **Cost.** No more.
- **Test.** `TestOnOneCluster/a_repeat_has_the_first_outcome` in `client`.
