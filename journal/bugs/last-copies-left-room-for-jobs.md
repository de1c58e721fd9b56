# Last copies left room for jobs

- **Found by.** A model tester who wrote none of the code (bug 182).
- **How it showed.** Two of sixteen nodes died with the disks 82% full. The rebuild stopped at 90%, with rows at one copy.
- **Cause.** Every rebuild in an outage of several nodes left a tenth of each disk free, whatever its margin.
- **Fix.** Only groups that could lose another node do, unless most of a rack has been away for under 6 hours.
- **What failed.** The first fix gave last copies all the room in a rack's outage too. That brought back bug 159: with one rack of five away and the disks 80% full, they filled, and jobs and an ingest were refused. Rows were still left with one copy.
- **Cost.** An outage of nodes in no named rack can fill a nearly full cluster. A whole rack's last copies still stop at 90%, until its nodes are drained or 6 hours pass, even if all would have fitted. Telling that needs the bytes that the lost nodes had.
- **Test.** `TestLastCopiesTakeTheRoomToWorkEvenInAnOutage`, and `TestARacksRebuildLeavesRoomToWorkUntilItsNodesAreDrained`.
