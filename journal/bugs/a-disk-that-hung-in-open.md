# A disk that hung in opening files did not count as hung

**Found by** a model tester, as a lead from reading. A test with a blocking disk showed it.

**How it showed.** The segment stayed in use for good, though no read of it ended.

**Cause.** A read was counted only once its file was open.

**Fix.** Opens are counted too. The disk has hung if one is under way for 20 s in which no open or read ends.

**Not chosen.** One count for both. A disk whose reads hang still opens files from memory, and each new reader would have hidden the hang.

**Cost.** Two atomic additions for each read.

**Test.** `TestADiskWhoseOpensHangFailsAndOneThatOnlyOpensIsNotSpared`.
