# A commit took rows that were out of reach for lost

Found by a model tester that had written none of the code.

**How it showed.** A driver that was cut off from two nodes finished every task, and then did them all again.

**Cause.** `Secure` called a piece lost if no copy could be read just then. Reading a checkpoint did the same once its nodes had been down for a minute.

**Fix.** Both ask for `LostForGood`. Otherwise the driver resigns or waits. If its progress is still out of reach after 30 minutes, the job starts afresh and does not fail.

**Cost.** After two nodes are lost together, a job waits until they are removed, or for 30 minutes, before it starts afresh.

**Test.** `TestPublishWaitsForRowsThatAreOutOfReach` in `storage/store`, and `TestACheckpointOnNodesThatAreLongDownIsNotTakenForLost` in `job/service`.
