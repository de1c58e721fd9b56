# A home that refuses a piece, but does not count as full, is never left

**Found by** a model tester. Release 73ec1df shows it too. It is open.

**How it showed.** A node's disk was replaced by one smaller than its group. Rows kept one copy and the audit stayed open, though three other nodes had room.

**Cause.** A segment refuses a file that would take over half its reserve, and counts as full only once it has no room outside that. `LeaveFull` and the split act only on a home that counts as full.
So it takes a piece of over 1% of the disk. The tester saw it on disks of 20 to 500 MiB.

**Not tried.** Counting such a disk as full changes where every write goes, which was too much just before a release.

**Test.** `TestAGroupLeavesAHomeThatHasLessRoomThanAPiece` is expected to fail. With the disk counted as full, its rows get their copies.
