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

**Cost.** Such a job still waits first: 45 s, or with a checkpoint as long as it had run. One that can't fit at all fails after one more run.

**Test.** `TestAJobThatItsOwnLostRowsCrowdOutStartsAfreshWithoutThem`. The tester's job is done after 61 s.
