# A test of caches passed only if a task was stolen

**Found by** a run of the jobs' tests on two cores. `TestAnotherUsersJobCachesAPlacedSignalAndLeavesItThere` failed about 45% of its runs there, and 4 of 16 at 73ec1df. It failed none of 16 on eight cores.

**Cause.** It counted reads of caches on the wire. A node reads its own cache without the wire, and the narrow job that was meant to force such a read makes its one node the home of every piece.
So, by reading, the count rested on some node's taking over another's task.

**Fix.** It checks that the jobs have left something in a cache, which only a read of one does.

**Cost.** None. It has passed [an independent check](../changed-tests.md).
