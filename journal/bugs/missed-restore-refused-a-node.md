# A node that missed a restore refused one that the restore had put back

**Found by** a model that read the code. A test on real processes then showed it.

**How it showed.** A node was removed after the backup, and a restore with loss put it back. Another node then started with its roster from before the restore. It refused the first until it was restarted.
The first took that as the cluster's word, and would have ended with "its directories may be deleted", though it might hold rows by then.

**Cause.** The certificates that a process refuses only ever grew, and one refusal was enough to end a node.

**Fix.** A node's list of removals follows the roster. Withdrawals of replaced certificates still only grow. After a restore with loss, a node believes a refusal only if another seat refuses it too.

**Cost.** In a cluster that has been restored with loss, a withdrawn node makes a few more calls before it ends, and runs on, shut out, if it can reach only one other.

**Test.** `TestANodeThatMissedARestoreAcceptsOneThatItPutBack`.
