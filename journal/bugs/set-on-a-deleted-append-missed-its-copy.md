# `set` on a deleted append said private, and left its copy public

**Found by** a model tester of the fix that gave each copy a lineage of its own.

**Cause.** No record named the recording's lineage, so the append was taken for a signal of its own.

**Fix.** The families in the log count as evidence too. The request is refused, and names the first version.

**Cost.** A pass over the log in memory.

**Test.** `TestSetOnADeletedAppendThatHasACopyIsNotConfirmedInVain`.
