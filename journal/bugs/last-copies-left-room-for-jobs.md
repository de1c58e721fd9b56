# Last copies left room for jobs

- **Found by.** A model tester who wrote none of the code (bug 182).
- **How it showed.** Two of sixteen nodes died with the disks 82% full. The rebuild stopped at 90%, with rows at one copy.
- **Cause.** Every rebuild in an outage of several nodes left a tenth of each disk free, whatever its margin.
- **Fix.** Only groups that could lose another node do, unless most of a rack has been away for under 6 hours.
- **What failed.** The first fix gave last copies all the room in a rack's outage too. That brought back bug 159: with one rack of five away and the disks 80% full, they filled, and jobs and an ingest were refused. Rows were still left with one copy.
- **Cost.** An outage of nodes in no named rack can fill a nearly full cluster. A whole rack's last copies still stop at 90%, until its nodes are drained or 6 hours pass, even if all would have fitted. Telling that needs the bytes that the lost nodes had.
- **Why the exception stays.** Both promises claim the same bytes. Four racks that are 80% full need 100% to hold a fifth, and a disk is full at 98%. So either some last copies stay unmade, or every ingest and job is refused,
  and then some stay unmade all the same. Copies that gave way to new work, as third copies do, would not get "any room" either, and would have a job delete second copies of a recording.
  Taking the room only when all would fit narrows the exception, to disks over 78% full in five racks, but refuses jobs from 74%, and an estimate near that limit could still fill the disks. None of these was built.
  A rack that is away most likely has its disks intact, while an ingest that is refused may lose a recording, so the room stays with new work for those 6 hours.
- **Borrowing the room was tried** ([patch](../not-taken/last-copies-borrow-the-room.diff)). Last copies took all of it, and their moves stayed open, to be called off when the rack returned. In one run of bug 159's script the room was back 6 s after the rack.
  But while that was away the disks were 98% full, every job was refused, and later every ingest: 5 of 7 probes failed, against 0 of 12 without it. Some rows still had one copy. Giving the room back afterwards can't help the work that comes meanwhile, so it is a known issue.
- **Test.** `TestLastCopiesTakeTheRoomToWorkEvenInAnOutage`, and `TestARacksRebuildLeavesRoomToWorkUntilItsNodesAreDrained`. `TestLastCopiesTakeTheRoomToWorkWhileTheirRackIsAway` is expected to fail.
