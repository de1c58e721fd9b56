# Mending an earlier run's files could cost a job its checkpoints

**Found by** a model tester, as a lead from reading. It was shown only by calling `saveMends` with an earlier run's record, and not on real processes.

**How it showed.** The job said that both copies of its saved progress were lost, and started afresh. Its result was right.

**Cause.** A driver mends by a record that is some seconds old. If a fresh start and its first checkpoint came in that time, the file of mends was written under the
owner that had been released, and the job's key named it. The collector then deleted it.

**Fix.** `saveMends` reads the record again, after the key was read, and does nothing if the job's files have another owner.

**Cost.** One read of the catalog for each file of mends.

**Test.** `TestMendingTheFilesOfAnEarlierRunCostsThePresentOneNothing`.
