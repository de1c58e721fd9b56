# Other groups made way on nearly empty disks

- **Found by.** A model tester who wrote none of the code, as a lead.
- **How it showed.** Three of eight nodes were drained, with the disks a tenth full. While the stripes awaited a narrower code, other groups were split and moved, 40 times in one run. Nothing was less safe.
- **Cause.** A group with no node to go to was taken to lack room, whenever some disk beside it had more than the one node that was left.
- **Fix.** It asks for room only if a disk has refused it, or one that it could use is full.
- **Cost.** None.
- **Test.** `TestNoGroupMakesWayOnDisksThatHaveRoom`.
