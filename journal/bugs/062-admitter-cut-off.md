# An admitter that lost only its peers stopped every job

Found by a model tester that had written none of the code.

**How it showed.** With one port of the admitter cut, no job ran anywhere, and after a minute they failed, naming nodes that were up.

**Cause.** A duty was held by the catalog's lease alone. The admitter made itself every job's driver, and a job's eighth driver never resigned, however long ago the others had been.

**Fix.** A node gives up every duty once it has suspected most of the other live nodes for 3 s. It then takes no duty from another for 30 s, or while it stays cut off, and takes a vacancy last. Resignations are counted only since the job last got further.

**Cost.** If most nodes are paused at once, the duties move too.

**Test.** `TestAnAdmitterThatReachesNobodyGivesWay`, in `job/service`.
