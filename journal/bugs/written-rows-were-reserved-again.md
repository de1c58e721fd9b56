# What a running job had written was reserved again

- **Found by.** A model tester who wrote none of the code (bug 311).
- **How it showed.** A job of 16 KiB stayed queued until a large one ended, with 760 of 2,034 MiB free.
- **Cause.** Admission took each running job's whole grant from the room that was free now, from which its rows and its spill had gone already.
- **Fix.** Drivers report what they have written, and nodes what is spilled. Only the rest of each grant is reserved. A new admitter starts from each job's last checkpoint.
- **Cost.** A driver's report can be a second or two newer than its nodes' free space, so admission can be that much too hopeful.
- **Test.** `TestWhatARunningJobHasTakenCountsOnce`, `TestTheAdmitterLearnsWhatAJobHasWritten`.

## Small jobs still waited, once the reserved room had gone

- **Found by.** Another model tester, in a recorded load in which no job ended for 54 s.
- **Cause.** A search had reserved nine tenths of the free disk for its spill, and a recording then took a seventh. What was left to reserve was below zero, so nothing fitted, though over a third of the disk stayed free.
- **Fix.** While a large job runs, one that needs under a hundredth of the free disk may start. At first that held only if no other was waiting for disk, and a tester closed it with one medium job. Small jobs now pass such a job on any node, until the large one has ended. Having drivers report the spill still to come was not tried: it would shorten the wait, and not end it.
- **What the fix broke.** The hundredth was at first a limit for each job. The same tester had 240 small jobs take a running job's room, which failed at its last task. It is now a limit on their sum, and never comes out of the room for results.
- **Cost.** Small jobs can take that much of a large one's room for spill, and as much again under each new admitter. After that they wait, as they do if an ingest has taken the room of a result.
- **Test.** `TestSmallJobsStartThoughAnIngestHasTakenWhatALargeOneReserved`, and `TestSmallJobsTakeOnlyASliverOfASpillsRoomAndNoneOfAResults`. The testers' three scripts are kept.

## Jobs filled the disks to the brim

- **Found by.** The same tester. With the sum bounded, its large job still stood at 136 of 138 tasks with full disks, as it sometimes did before any of this.
- **Cause, inferred.** Jobs were let in until their sum was exactly the free disk. But disks fill unevenly, each row needs two of them, and a job that has just ended is in no report yet.
- **Fix.** A running job keeps an eighth more than its results take, until it ends.
- **Cost.** Jobs that would only just fit together run in turn.
- **Test.** `TestJobsDoNotFillTheDisksToTheBrimBesideOneThatIsNearlyDone`. `TestWhatARunningJobHasTakenCountsOnce` allows for that eighth, and is still exact.
