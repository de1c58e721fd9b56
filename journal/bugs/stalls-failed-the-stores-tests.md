# A stall of the process failed tests of the stores

**Found by** `make race`, which failed once in `TestALargeDropHoldsUpOnlyChangesToItsOwnSignals` and `TestAnyBoxReadsBackFromAnyLayout`.

**Cause.** Under the race detector the whole process stops for about half a second, dozens of times a run, as a watchdog showed. On a busy machine it is longer. Neither test means to have a fault.
A stop of 3 s ends every node's session, so a drop loses its claim and is rightly refused. One of 0.5 s has a write made on a second disk too, and the spare copy rightly waits for collection. SIGSTOP reproduced both.

**Fix.** The system is unchanged. The catalog of `membertest` grants leases of 20 s, since its nodes end their sessions themselves and none is ever cut off from it. Sessions that run out are tested in `catalog`, `member`, the simulation and the fault harness.
The test of layouts does the chores before it counts files, but only if a node reports a write that stalled, and once it has found two copies of everything. Collection alone left the spare, which has a listed name. Both passed 51 runs with a stop of 4.5 s at different moments.

**Not shown.** At a load of 90, `TestFromEightNodesToTenLittleMoreThanTheLeastMoves` once moved more in its second rebalance. Sessions that ran out would explain that, but a stop did not reproduce it.

**Cost.** None.
