# An open ingest's notes were not repaired

Found by a model tester that had written none of the code.

**How it showed.** An ingest stayed open while two nodes were removed in turn, or got empty disks in turn, each under an all-clear. After a restore with loss its batches were in `lost+found`, and `catalog found` listed nothing.
In another run it was listed, and came back without some acknowledged samples, and with no warning.

**Cause.** [Notes](040-open-ingest-stranded.md) are in no group and have no label, so no drain, repair or health count knew of them.

**Fix.** Notes only repeat the catalog, so they are written again from it, and never copied. A full note has the record, the pages so far, which repairs do follow, and the tail's batches that are not plain.
It stands in for every earlier note, so nothing needs to know which were lost. The janitor writes one for each open ingest when a node starts, is drained or lost, or a disk fails, and a start's audit and a removal both wait for that.
It finds the ingests by the nodes' unlabelled files. After its election and after a census it walks all records instead, which mends an ingest that has no note left.

**Cost.** At each such event, a call to every node, and one small write for each open ingest that has changed or whose last full note lacks a copy. Old notes stay until the ingest closes. One walk of the records for each new janitor and each census.
A new call between nodes. A resumed ingest's note lists its tail. Batches cost what they did.

**If the write fails,** as when even the disks' reserve is gone, it is tried again. At first only the log said so. The janitor lists up to 20 such ingests in `table/unnoted`, and `cluster status` names them (`TestHealthNamesAnOpenIngestWhoseNoteCannotBeWritten`).
That costs a read of one key at each of its steps, and in each status. The rows still have two copies, so the all-clear is not withheld.

**Not chosen.** Copying notes by name can't mend one that has lost both copies. Finding out which batches lack a note means reading every note, and the whole manifest.

**Tests.** `TestAnOpenIngestComesBackAfterTheNodesOfItsNotesHaveGone`, `TestAnOpenAppendComesBackFromARenewedNoteAndItsLaterBatches`, `TestASoundNoteIsNotRenewed`.
