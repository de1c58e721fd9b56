# A full disk left a spool without its header or its mark

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** After a kill, the spool could not be read, or counted as damaged.
- **Cause.** Bytes that had gone to memory were never written, and parts were deleted though the record could not be saved.
- **Fix.** The writer goes on from the oldest unwritten byte. The record takes turns between two files whose blocks are never freed, and no part is deleted until it is saved. A batch that the version has already stands, if the spool has lost some of its bytes.
- **Cost.** 32 KiB a spool.
- **Tests.** `TestWhatPassedThroughMemoryIsWrittenOnceTheDiskWorks`, `TestNoPartIsDeletedUntilItsRecordIsSaved`, `TestARecordIsReplacedWithoutNewRoom`.
