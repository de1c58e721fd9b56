# `set --owner` whose reply was lost was denied, having worked

- **Found by.** A model tester that had written none of the code.
- **How it showed.** The repeat came from a user who no longer owned the signal.
- **Cause.** Nothing knew a repeat.
- **Fix.** As in [101](101-drop-failed-after-it-worked.md): the node looks for the first outcome before it checks ownership.
- **Cost.** No more.
- **Test.** `TestOnOneCluster/a_repeat_has_the_first_outcome` in `client`.
