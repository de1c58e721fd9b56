# A new disk was no home for the catalog

- **Found by.** A model tester who wrote none of the code, trying the fix for [drained disks](drained-disks-held-the-catalog.md).
- **How it showed.** A disk was added and the old one drained. The log went to the system disk, until the next restart.
- **Cause.** Homes were listed before the node joined, and a new disk gets its segment after.
- **Fix.** The node adds them once its disks are registered.
- **Cost.** None.
- **Tests.** `TestADiskIsDrainedOnlyOnceTheCatalogsLogHasLeftIt`.
