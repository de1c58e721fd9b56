# A copy of a cluster deleted the original's catalog

Found by a model tester that had written none of the code. It came with [the fix for a changed data directory](025-data-dir-rolled-back.md), and no release has it.

**How it showed.** A stopped cluster was copied, and the copy run with its own `--dir` and `--data-dir`. The original's logs were deleted on every node.
And a node that was started without a frozen data disk still unlinked files there, so its process could not end, and the next was refused.

**Cause.** Every path in `disks.json` was taken for the node's own former home, and cleared.

**Fix.** A disk that the options do not name is only read. Marking its owner would not do, since a copy has the same marks, and earlier releases wrote none.

**Cost.** An old log stays in a former `--data-dir` until the operator deletes it. A later log outranks it, and `catalog/floor` keeps it from counting if that one is away.

**Still open.** Such a disk is read at every start, since it may have the latest log. So a copy can recover from the original's later log, and a disk whose reads hang delays the start and may keep the process from ending (from reading the code).
Reading it only when the node has no log of its own would bring the rollback back: a member commits before the floor is raised, and earlier releases kept no floor. No fix was tried.

**Also.** The manual said that all small files have checksums. `disks.json` and `node.json` have none, and it says so.

**Tests.** `TestACopyOfAClusterLeavesTheOriginalsDataDirectoryAlone`. `TestACopyOfAClusterKeepsItsOwnHistory` is expected to fail.
