# An ingest that never closed could not be brought back

**Found by** a model that read the manual, and shown by a model tester that had written none of the code. After a restore with loss, a pipe's acknowledged batches lay in `lost+found`, and `catalog found` listed nothing.

**Cause.** Only the catalog said what a batch's file held, until the close wrote a top page.

**Fix.** Beginning an ingest writes a note, a page with its record. A batch's index is in its file's name, and the rest follows from the size. A batch with gaps, or split by stream, gets a note of its own before it is acknowledged. `catalog found` puts these together, and the copy has gaps for missing batches. Notes go when the ingest closes. A note for every batch would have doubled the files of every ingest.

**Cost.** One small write in two copies when an ingest begins or is resumed, and one for each such batch, after its samples. So an ingest can't begin if even the disks' reserve is gone. Bringing one back reads it twice. A field in the record, and the meaning of some bits of file names.

**Limits.** An ingest that an earlier release began has no notes. Notes are in no group, so nothing repaired or drained them until [a later fix](open-ingests-notes-are-not-repaired.md). If one batch was written twice with different samples, nothing shows which was acknowledged, and it comes back as a gap.

**What failed.** Notes first took their turn among the segments as pages do. That moved the pages, and so changed which groups a rebalance picks: it split a scan in a third of the runs of its test. Notes now go to random segments, but a rebalance's moves of whole groups still know nothing of scans.

**Tests.** `TestTheBatchesOfAnIngestThatNeverClosedComeBack`, `TestAnAppendThatNeverClosedComesBackWithItsBase`, `TestAnIngestsNotesGoWhenItCloses`.

**Tests that changed**, and have had [an independent check](../changed-tests.md), after which the store's tests look for notes that are left. The store's tests and those of restores leave notes out when they count files. `TestFailedAndFullDisksAreSteppedAround` begins its ingest before it fills the disks, and expects a later beginning to be refused. `TestOldCopiesStayUntilBothHomesHaveThem` counts the group's files and not the segment's.
