# A cluster whose disks had filled did not start again

Found by a model tester that had written none of the code. A second tester then showed that `--accept-loss` threw the sound logs away for the backup.

**How it showed.** After ingest had filled the disks, no founder had room for its copy. The error said that logs were missing.

**Cause.** Room was left only by a segment whose own directory held the catalog. And a founder that died of a full disk counted as having a damaged log.

**Fix.** Every segment on the catalog's file system leaves it a tenth of what they hold together. A member that dies for lack of room is `Full` and not `Damaged`: its log counts, another node may found, and the error says what to do.
etcd dies of both alike, so the node tells them apart by the member's last words. For disks that are full already, the spare file that etcd set aside for each stopped log is deleted, and a new log takes smaller files. That is room for a catalog of a few megabytes, even on a disk with no byte free.
A larger one needs `--data-dir` on another disk for a while, which [is safe](025-data-dir-rolled-back.md).

**What went wrong.** The draft's database had a silent logger, so its death on a full disk at first still looked like rot. The tester's script passed while disks that an earlier release had filled still did not recover: a new log set aside 16 MiB at once.

**Cost.** Up to a tenth of that disk, or 16 GiB, in layouts that left nothing.

**Tests.** `TestEverySegmentOnTheCatalogsDiskLeavesItRoom`, `TestAFullDiskIsNotTakenForRot`, `TestASmallCatalogIsFoundedOnADiskWithLittleRoom`.
