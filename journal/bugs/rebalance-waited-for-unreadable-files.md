# A rebalance waited for files that could never leave

**Found by** the project's own `TestARebalanceEndsThoughSomeRowsCannotBeRead`, which ran out of its minute under the race detector on few cores.

**Cause.** After each step a rebalance measures the cluster until no node has files left to hand over, up to 16 times. A file of which no copy can be read is never handed over, so every step took all 16: 42 s of 58 in a timed run.
Versions with lost rows were also tried again in each pass and round, which took 13 s. Repairs that retry the rotten files made each of those calls slow.

**Fix.** A node does not report a share as leaving once only unreadable files hold it up. A version that is beyond moving is passed over for the rest of that try.

**Wrong guess.** That the repairs' retries were the cause. A longer pause between them helped, but not enough, and was not kept. They still read such files again every 30 s.

**Cost.** None. The test is unchanged, and took 10 and 11 s under the detector on two busy cores, against 35 to 61 s.

**Tests.** That one, and `TestFilesThatCannotBeHandedOverAreNotWaitedFor`.
