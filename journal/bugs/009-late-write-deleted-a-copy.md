# A write that failed late deleted a rebuilt copy

**Found by** a model tester that had written none of the code.

**How it showed.** A write over a slow link was given up, a drain put a good copy at its path, and the write then failed and removed that.

**Cause.** A failed write removed its path, and all tries at a piece have one name.

**Fix.** The segment knows which write each unfinished path belongs to, and a replacement takes that away under a lock. A file that has not been synced no longer counts as a copy either.

**Cost.** Two operations on a map for each file written.

**Tests.** `segment/unfinished_test.go`.
