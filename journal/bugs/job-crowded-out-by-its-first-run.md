# A job was crowded out by its own first run

**Found by** a model tester that had written none of the code.

**How it showed.** A result needed two thirds of the free room. The cluster was restarted when most of it was written. The job began again beside those files, filled the disks, and failed.

**Cause.** All of a job's runs wrote under one owner, whose files stay until the job ends. After a restart nobody knows which rows they hold.

**Fix.** A fresh start releases that owner and registers another, in the commit that numbers the new run. The collector does the rest, and a commit refuses any piece of another owner.
A job that would fail for lack of room starts afresh instead, if it has lost a driver or a worker since it last did so.

**Not chosen.** Having nodes delete a live job's files. A late order could take those of the next run. Starting afresh at every takeover would throw away what the other workers hold.

**What failed.** At first only an error of the kind `overloaded` counted. When every worker has stood down for full disks, the error is `unavailable`, and wraps that. The test showed it.
Jobs with a checkpoint were left out, as having few rows to lose. Another tester showed that a section can be half of the result. And a cluster that was back within two seconds of the job's start did not count as a takeover.
A third tester filled the disks from outside. The job gave up its checkpoint, and with it its 30 minutes of patience, and failed. Its driver then kept the patience, and lost it at a takeover, so now its record does
(`TestAJobThatGaveUpItsCheckpointStillWaitsForDisksThatOthersHaveFilled`).

**The tests hung now and then.** Their worker only said once that it had restarted, and sometimes to an attempt that a spare had just beaten. The driver ignores such an answer, so it knew of no loss, and waited its 30 minutes.
With the waits shortened, 15 of 240 runs hung, still in the job's first run.

- The first cure counted every beaten attempt as a loss. That ended the hangs, but most jobs beat some attempt, even of a task that stores nothing. They would have given up their checkpoints whenever others filled the disks.
- A later report of two stalls in 24 blamed the collector. It did not repeat in over 1,100 runs, most with shortened waits, and was probably slowness. With twelve processes on three cores, a sound run takes 120 to 150 s.
  For most of that the driver is in `awaitRoom`, and the test went on collecting even after the files had gone.
- The product's own fault was that only a failed call told of a restart. A worker that restarted while its job waited for room was never counted. A worker now says, as it joins, whether the run is new to it,
  and the driver knows whether it should be (`TestAWorkerThatRestartsWhileItsJobWaitsForRoomMayHaveLeftRows`). That replaced the first cure. The tests' worker now does forget its run, just after it has stored rows.

**Cost.** Such a job still waits first: 45 s, or with a checkpoint as long as it had run. One that can't fit at all fails after one more run.

**Test.** `TestAJobThatItsOwnLostRowsCrowdOutStartsAfreshWithoutThem`. The tester's job is done after 61 s.
