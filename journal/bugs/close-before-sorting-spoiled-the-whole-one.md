# A close soon after a restore spoiled the whole recording in lost+found

**Found by** a model tester that had written none of the code.

**How it showed.** A backup had 3 of 8 batches of an ingest that then ended. After a restore with loss it was closed while the disks were still being sorted. The whole one was listed as whole, until the short one was moved or purged. It then lacked those 3 rows for good.

**Cause.** An ingest's files were linked into `lost+found` only if it was still open when its turn came.

**Fix.** They are also linked if its holding has been written since the restore.

**Cost.** A version that is appended to, or closed, before its disks are sorted has links in `lost+found` too. It is listed there once it is dropped.

**Test.** `TestAnIngestThatEndedInTheLostHistoryOutlastsAPartThatIsClosedBeforeAnyDiskIsSorted`.
