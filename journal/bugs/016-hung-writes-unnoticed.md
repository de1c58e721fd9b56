# A disk whose writes hung never counted as failed

**Found by** a model tester that had written none of the code.

**How it showed.** With one disk frozen, its node collected and repaired nothing on the other.

**Cause.** The probe was a `stat`, which the kernel answered from memory.

**Fix.** Every 5 s the probe file is rewritten in place and synced. If that takes 20 s, in which no other write is synced either, the disk is hung, and repairs that wait on it end.
Timing every operation was the other way, but would miss an idle disk and the index's own writes.

**Cost.** A synced write of 8 bytes to each disk every 5 s, so disks never spin down. One that stalls wholly for 20 s has its copies rebuilt.

**Tests.** `TestADiskWhoseWritesHangFailsButABusyOneDoesNot`.
