# An older directory that hung held up its segment

**Found by** a model tester that had written none of the code.

**How it showed.** Beside a steady ingest, a segment's frozen second disk was never noticed, and purged files stayed on the sound first one. With no ingest, the sound disk was failed along with it.

**Cause.** One trial write covered all the directories, and a sync of the first reset its timer. Every removal waited for the older disk.

**Fix.** Each older directory has its own trial. After 20 s it counts as gone, or after 5 s if it holds up the segment's probe. Every call on it then ends, including listings and reads of its open files,
which give back their places in the segment's queue. No other work is touched, and the segment is mounted and audited without it. It counts again once the trial and those calls have ended.

**A wrong turn.** To free those who waited on an open file there, an earlier fix ended all of the segment's work once. That failed the first test below, whose removal of a file on the sound disk returned `unavailable`.
The test was then loosened to allow that (beec627), where the system should have been mended. Its assertion is back. That commit's check that the segment's other work *is* ended is now the opposite one.

**Cost.** A goroutine for each call on an older directory, and one more copy of what is read there. Not timed. One that takes 20 s over a synced write has its copies rebuilt.
A first disk that hangs while an older one is busy may be noticed after 10 s, not 5.

**Tests.** `TestASegmentWorksOnWithoutAnOlderDirectoryThatHangs`, `TestOnlyTheWorkOnAHungOlderDirectoryIsGivenUp`.
