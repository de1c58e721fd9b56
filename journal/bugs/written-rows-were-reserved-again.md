# What a running job had written was reserved again

- **Found by.** A model tester who wrote none of the code (bug 311).
- **How it showed.** A job of 16 KiB stayed queued until a large one ended, with 760 of 2,034 MiB free.
- **Cause.** Admission took each running job's whole grant from the room that was free now, from which its rows and its spill had gone already.
- **Fix.** Drivers report what they have written, and nodes what is spilled. Only the rest of each grant is reserved. A new admitter starts from each job's last checkpoint.
- **Cost.** A driver's report can be a second or two newer than its nodes' free space, so admission can be that much too hopeful.
- **Test.** `TestWhatARunningJobHasTakenCountsOnce`, `TestTheAdmitterLearnsWhatAJobHasWritten`.
