# A group that fitted nowhere filled every disk

**Found by** a model tester that had written none of the code.

**How it showed.** A node died with a group of 120 MiB, and six disks had 80 MiB free each. The rebuild copied the same first files to one disk after another until all
were full. The rows kept one copy, and every ingest was refused. A drain did the same.

**Cause.** [Booking](half-copies-wedged-a-rebuild.md) ended by copying as much as fitted, since a group's size counts each link to a file. The disk was then full, so the group was sent to the next.

**Fix.**
- Nothing is copied without room for the whole group. One that seems too large is measured again with each file's links counted once.
- A move between fit homes may now be redirected too, since it no longer gets elsewhere by filling its target. It stays out of the other copy's rack.
- The homes of a group that waits are compared meanwhile, so audits end.
- If the group still fits nowhere, the janitor moves its versions out of it (`maintain/split.go`), keeping each sound copy in place. It first checks that the disks together have the room.

**Left.** An open ingest can't be moved, and the check of room errs on the safe side. Those rows keep one copy, where some of them used to get a second that nothing counted.

**Cost.** One more call for each try at a move whose other home is up. A split version has new file names, so an older backup of the catalog finds it in lost+found, as after a `redistribute`.
Its paired mirrors are then on several segments. A group that would fit only on a file system that compresses is not tried.

**Tests.** `TestAGroupThatFitsNowhereFillsNoDisk`, `TestAGroupThatFitsNowhereIsSplit`, `TestAGroupIsSplitThatOutgrowsItsHome`, `TestTheLinksToAFileNeedItsRoomOnce` and
`TestCopiesThatShareARackWaitForRoomInAnother`. `TestAnOpenIngestThatFitsNowhereGetsItsSecondCopies` is expected to fail.

**What went wrong on the way.** The first version passed its tests and the tester's script, but filled the disks again on a cluster that 73ec1df had wedged. There a full disk with half
of the group was a home, and booked room for its half alone. Now a home books for the larger of the two homes' shares, and a full home is a reason to split.
