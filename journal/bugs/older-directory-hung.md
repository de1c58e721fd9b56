# An older directory that hung held up its segment

**Found by** a model tester that had written none of the code.

**How it showed.** Beside a steady ingest, a segment's frozen second disk was never noticed, and purged files stayed on the sound first one. With no ingest, the sound disk was failed along with it.

**Cause.** One trial write covered all the directories, and a sync of the first reset its timer. Every removal waited for the older disk.

**Fix.** Each older directory has its own trial. After 20 s it counts as gone: lookups and changes stop waiting for it, and the segment is mounted and audited without it.
It counts again once the trial and those changes have ended. The segment's other work under way is ended once, as for a hung disk, which frees those who wait on an open file there.
Such a read or write keeps its place in the segment's queue until the disk wakes, and a listing under way still waits (both by reading; not shown).

**Cost.** A goroutine for each lookup in an older directory. One that takes 20 s over a synced write has its copies rebuilt.

**Tests.** `TestASegmentWorksOnWithoutAnOlderDirectoryThatHangs`.
