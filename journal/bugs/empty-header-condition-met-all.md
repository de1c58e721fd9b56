# An empty `--header` was a condition that all signals met

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `dedisperse --header "$UNSET"` submitted a job for every recording.
- **Cause.** `Where.Compile` passed over an empty entry, but the command counted it as a condition.
- **Fix.** The node refuses it, for every client. The command and Python already refused the other conditions when empty, and SQL has none of these.
- **Cost.** None.
- **Test.** `TestTheTutorial`, which takes no unset variable for a condition.
