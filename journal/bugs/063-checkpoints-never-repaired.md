# Checkpoints were never repaired

Found by a model tester that had written none of the code.

**How it showed.** After a `cluster remove` or a repaired wipe, status showed two copies of everything, and one crash of the driver restarted a long job from zero.

**Cause.** Repair, status, `maintain` and `remove` saw only committed files, and the driver tended only its present section.

**Fix.** The driver looks at each new checkpoint, and at all of them when a node's or disk's state changes. It lists new copies in one file, which a key of the job's names, so that no checkpoint is rewritten. Workers learn the new copies when they join. Status, `maintain` and `remove` count those files.

**Cost.** Format: a key `job/saved/ID` while a job has a checkpoint. Status reads the checkpoints of running jobs. A copy is mended within about 4 s of its loss being known.

**Test.** `TestSavedProgressOutlastsOneLossAfterAnother` and `TestStatusCountsSavedProgress`, in `job/service`.

Rewriting the chain at the end of a section was rejected: a section can be long, and a job that is held up ends none.
