# `cluster remove` retired the last holders

**Found by** a model tester that had written none of the code.

**How it showed.** Two nodes were drained, stopped as the manual says, and removed. With no fault, 8 recordings in 8 lost rows.

**Cause.** For a node that does not answer, the others were asked only whether it was still a home. After [an early commit](001-move-ended-early.md) it was not.

**Fix.** It stays a home until its files have arrived. Removal starts from the [shared doubts](008-doubts-ended-by-a-timer.md), and a file with no copy within reach holds up
the removal of any node that may have it. `cluster remove --accept-loss` gives up a node that will never return.

**Cost.** Such a removal waits until the node is started again or given up.

**Tests.** `TestNodesThatStopDuringTheirDrainsAreNotRemoved`.
