# A copy of a cluster deleted the original's catalog

Found by a model tester that had written none of the code. It came with [the fix for a changed data directory](025-data-dir-rolled-back.md), and no release has it.

**How it showed.** A stopped cluster was copied, and the copy run with its own `--dir` and `--data-dir`. The original's logs were deleted on every node.
And a node that was started without a frozen data disk still unlinked files there, so its process could not end, and the next was refused.

**Cause.** Every path in `disks.json` was taken for the node's own former home, and cleared.

**Fix.** A disk that the options do not name is only read. Marking its owner would not do, since a copy has the same marks, and earlier releases wrote none.

**Cost.** An old log stays in a former `--data-dir` until the operator deletes it. A later log outranks it, and `catalog/floor` keeps it from counting if that one is away.

**A second bug.** Such a disk was read at every start, since it may have the latest log. So a copy recovered from the original's later log, and a disk whose reads hang delayed every start.
Reading it only when the node has no log of its own would bring the rollback back: a member commits before the floor is raised, and earlier releases kept no floor.

**Its fix.** `data_dirs` in `disks.json` has each data directory that may hold the latest log, and the path of the `--dir` that used it. One is dropped once the member votes elsewhere, or the node joins without a seat.
It is dropped too if `--dir` has another path and a new `--data-dir` comes with a log, since the whole node was then copied. A mark in the data directory would not do: an original that runs on would not change it.
Two cases can't be told from a change of options: a `--dir` that was copied or moved without its data directory, and a data directory that was copied at the upgrade from a release with no such record.
There the former log is never used. If it is the later one, the node's own counts for no quorum, and its log gives the remedy.

**What is left.** The starts before the member votes elsewhere still wait 25 s for a former disk that hangs, as it may hold the latest log and promise. Reading it later was weighed and dropped, since a restore could meanwhile prefer its backup. So the wait is no bug: it is bounded, the manual gives it, and it ends once the member has voted elsewhere.
A copy that has the original's `--dir` path, in another mount namespace, and sees the original's data directory at its old path, is taken for the original.

**Also.** The manual said that all small files have checksums. `disks.json` and `node.json` have none, and it says so.

**Tests.** `TestACopyOfAClusterLeavesTheOriginalsDataDirectoryAlone`, `TestACopyOfAClusterKeepsItsOwnHistory`, the others in `server/node/data_dir_test.go`, and `TestWhoseAFormerDataDirectoryIs`.
