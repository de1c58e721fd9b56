# An open ingest's notes are not repaired

**Open.** Found by a model tester that had written none of the code.

**How it showed.** An ingest stayed open while two nodes were removed in turn, or got empty disks in turn, each under an all-clear. After a restore with loss its batches were in `lost+found`, and `catalog found` listed nothing.
In another run it was listed, and came back without some acknowledged samples, and with no warning.

**Cause.** [Notes](040-open-ingest-stranded.md) are in no group and have no label, so no drain, repair or health count knows of them.

**Fix.** None was tried, for lack of time. Notes need a holding that repairs follow, or must be written again from the catalog when a holder goes. Either changes what the collector keeps.

**Test.** `TestAnOpenIngestsNotesKeepTwoCopiesWhenANodeIsRemoved` is expected to fail. It shows the first step: a removal leaves one copy.
