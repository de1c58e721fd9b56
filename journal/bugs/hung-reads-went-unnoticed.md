# A disk whose reads hung was never failed

**Found by** a model tester that had written none of the code.

**How it showed.** A disk took writes, but no read of a stored file returned. Status was clear, nothing was collected there, and `maintain` approved the node with the other copies.

**Cause.** [The only trial](016-hung-writes-unnoticed.md) was a write.

**Fix.** A segment counts the reads that begin and end. One that ends none for 20 s, with some under way, is hung, by the same measure as for writes.

**What failed.** That also failed a sound disk whose older directory hung. A busy older directory is given up first.

**Cost.** Two atomic additions for each read from a disk. An idle disk with one read stuck for 20 s is rebuilt, until that read ends.

**Test.** `TestADiskWhoseReadsHangFailsButOneThatEndsOthersDoesNot`.
