# Last copies left room for jobs

- **Found by.** A model tester who wrote none of the code (bug 182).
- **How it showed.** Two of sixteen nodes died with the disks 82% full. The rebuild stopped at 90%, with rows at one copy.
- **Cause.** Every rebuild in an outage of several nodes left a tenth of each disk free, whatever its margin.
- **Fix.** Only groups that could lose another node do.
- **Cost.** A rack's outage on a nearly full cluster can now fill the disks, and have jobs and ingests refused until it returns.
- **Test.** `TestLastCopiesTakeTheRoomToWorkEvenInAnOutage`.
