# Drained disks held the catalog

- **Found by.** A model tester who wrote none of the code (bug 201).
- **How it showed.** Status called every node's first disk drained. Once they were changed, the catalog was gone.
- **Cause.** Only rows were counted, and a member left a disk only when it failed.
- **Fix.** A draining segment is the worst of homes, so the member [moves](late-mount-rolled-the-catalog-back.md). Status asks the segment's node, and withholds "drained" until the new member has settled. A node starts its member where the last one ran.
- **Cost.** One rejoin, and a call for each drained segment in status. A segment of a seated node that is down is not called drained.
- **Other options and wrong guesses.** A node learns of drains only from the catalog. So if its only segment is drained and it restarts, the log is there again for a few seconds, and status says so.
- **Tests.** `TestADiskIsDrainedOnlyOnceTheCatalogsLogHasLeftIt`.
