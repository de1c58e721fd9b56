# A drained disk held the data directory

- **Found by.** A model tester who wrote none of the code, trying the fix for [drained disks](drained-disks-held-the-catalog.md).
- **How it showed.** With `--data-dir` on a disk that also had segments, that disk was called drained with the log on it.
- **Cause.** The fix looked only for homes inside a segment.
- **Fix.** A data directory under a disk's path counts as draining once all that disk's segments are.
- **Cost.** It goes by paths, since segments may share one file system. A data directory that reaches the disk by another path is missed.
- **Tests.** `TestADataDirectoryIsLeftOnceEverySegmentOfItsDiskDrains`.
