# An older directory that hung held up its segment

**Found by** a model tester that had written none of the code.

**How it showed.** Beside a steady ingest, a segment's frozen second disk was never noticed, and purged files stayed on the sound first one. With no ingest, the sound disk was failed along with it.

**Cause.** One trial write covered all the directories, and a sync of the first reset its timer. Every removal waited for the older disk.

**Fix.** Each older directory has its own trial. After 20 s it counts as gone: lookups, removals and moves stop waiting for it, and the segment is mounted and audited without it.
It counts again once the trial and those changes have ended. A read, listing, link or rewrite that had already reached that disk still waits for it.

**Cost.** A goroutine for each lookup in an older directory. One that takes 20 s over a synced write has its copies rebuilt.

**Tests.** `TestASegmentWorksOnWithoutAnOlderDirectoryThatHangs`.
