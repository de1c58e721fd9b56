# A restore used the backup though enough logs survived

Found by a model tester that had written none of the code.

**How it showed.** A cluster had grown from three nodes to six. The first three lost their rosters, guessed that there were three seats, and restored as soon as they had all started.

**Cause.** A restore waited only for the nodes on the roster that it had, which was a guess.

**Fix.** If that roster is a guess, or has fewer seats than the backup's nodes would, the restore also waits for the backup's six lowest nodes. Any that has the true roster then passes it on.

**Cost.** It may wait for a node that had no seat. It names that, and `--without` gives it up.

**Limit.** Nodes added since the backup are known only from `added.json` and the roster. If both are lost, the restore [must be told of them](restore-forgot-newer-nodes.md).

**Test.** `TestARestoreWaitsForTheNodesThatTheBackupWouldSeat`.
