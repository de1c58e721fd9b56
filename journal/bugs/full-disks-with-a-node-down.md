# Full disks were reported as unavailable while a node was down

**Found by** a model tester that had written none of the code.

**How it showed.** With one node down, an ingest on full disks was told to start more nodes after 125 s, and not that the disks were full after 3 s.
A job that its own lost rows had crowded out failed, and did not start afresh.

**Cause.** Disks that are known to be full are not tried, so a write's only attempt was on the dead node. With no refusal and one failure, `lacksRoom` blamed no disk.

**Fix.** Full disks are also to blame if the write failed only on nodes that are down, a live one was passed over for lack of room, and the return of
those that are still expected back would not give two nodes with room.

**Not chosen.** Ignoring every attempt on a dead node. A restart of one of the last two nodes with room would then end an ingest for good.

**Limit.** With room on just one live node and on the dead one, the error is `unavailable` until `--repair-after` has passed.

**Cost.** None.

**Test.** `TestFullDisksAreBlamedWhileANodeIsDownUnlessItsReturnWouldDo`.
