# An appended recording read only its last append's spare

- **Found by.** A model tester who wrote none of the code (bug 190).
- **How it showed.** With three nodes down the first version read from the spare, and the latest called the same rows unavailable.
- **Cause.** A reader forgot any spare copy that the version's own spare holding had not written.
- **Fix.** When a sealed piece can be neither read nor decoded, every node is asked for its spare by name.
- **Cost.** One call to each node before such a read fails.
- **Test.** `TestNoRowsOfAnAppendBecomeGapsWhileTheirSpareIsOutOfReach`.
