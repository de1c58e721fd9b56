# A home that refused a piece, but did not count as full, was never left

**Found by** a model tester. Release 73ec1df shows it too.

**How it showed.** A node's disk was replaced by one smaller than its group. Rows kept one copy and the audit stayed open, though three other nodes had room.

**Cause.** There were two tests of "full". A segment refused a file that would take over half its reserve, but a group left only a home that had no room at all outside that.
So it took a piece of over 1% of the disk.

**Fix.** The refusal is now the only test. Marking the whole disk full at a refusal was rejected: one piece of 1 GiB would shut an empty small disk to every write.
The cost is that one passing refusal moves a group.

**A wrong guess.** Removing the second test passed the old test, and still failed on real nodes. There the home was the one segment of the signal's `--on-segments`, so it was chosen as its own replacement.

**Test.** `TestAGroupLeavesAHomeThatHasLessRoomThanAPiece`, for each home.
