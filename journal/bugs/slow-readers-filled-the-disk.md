# Stalled readers filled a disk, and then held up every read

**Found by** a model tester that had written none of the code.

**How it showed.** 24 clients stopped taking their samples, on a node with 200 MiB free. Their scratch files took all of it. The rest kept the node's memory for reads, and a read of 4 kB had no answer in 30 s.

**Cause.** Those files [asked for no room](spills-took-the-room-for-ingest.md), and a transfer that no disk took kept its memory for as long as its client stalled.

**Fix.** They get only the room that results have. A read that no disk takes gives up its memory to any that is waiting, after half a second, and reads its part again when the client is ready.

**What failed.** Readers that were slow, and not stalled, all lined up again, and a new read waited 10 s behind 64 of them, as another tester showed. Only one that has been dropped is in line at a time.

**Not chosen.** Cutting such a client off. One on a slow link could then never dump from a full cluster, which is when dumps are most wanted.

**Cost.** On full disks, with more readers than memory, a slow client's part may be read up to 64 times. Uploads are unchanged: their bytes can't be made again.

**Tests.** `TestStalledReadersHoldNoBudgetThoughNoDiskHasRoom`, `TestANewTransferDoesNotWaitBehindAllThatHaveBeenDroppedInRealTime` and `TestSpillsAndSlowReadersLeaveTheRoomThatIsKeptForIngest`. The tester's read takes 0.2 s.
