# A split left out the node that had the room

**Found by** two model testers, before the [split](a-group-that-fits-nowhere-filled-every-disk.md) had been released.

**How it showed.** One of three nodes died. 120 MiB kept one copy, though the only possible target had four disks with 79 MiB free on each.

**Cause.** The check of room always left out the roomiest node, in case that had the other copies.

**Fix.** It leaves out the roomiest of the nodes that do have them. The first try at that let a split begin with room on one node alone, where it failed at the manifest's pages. So two nodes must have some.

**Left.** If both homes are drained, any node may get the first copy, so the roomiest is still left out. One of the two new copies may also have been made whole on one disk, and the split neither
uses that nor counts its room. Such drains wait for more room, while the rows keep both old copies. Using that copy was not tried.

**Tests.** `TestASplitCountsTheRoomOfTheRoomiestNode` and `TestNoSplitBeginsWhileOnlyOneNodeHasRoom`. `TestAGroupThatFitsNowhereLeavesBothItsHomes` is expected to fail.
