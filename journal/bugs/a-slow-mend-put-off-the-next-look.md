# One slow mend put off the next look at a job's checkpoints

**Found by** `TestSavedProgressIsMendedThoughNoNodesStateChanges`, which failed once under the race detector at a load average of about 200. That this was its cause is by reading.

**Cause.** A driver rests fifty times as long as its last look took, and that counted mending and stalls. A mend of a minute left further rot unmended for fifty.

**Fix.** It goes by the shorter of the last two looks.

**Cost.** A job looks once more after its first look. Two slow looks in a row still earn the long rest.

**Test.** `TestASlowMendDoesNotPutOffTheNextLookAtSavedProgress`.
