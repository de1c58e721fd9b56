# Half copies stopped a rebuild that would have fitted

**Found by** a model tester that had written none of the code.

**How it showed.** Four groups needed a home, on two disks with room for 1.7 and 3.7. Two filled the smaller together and were sent on to the larger, which then
filled too. No move ended, so no half copy was deleted, and the rows kept one copy. Drains did the same.

**Cause.** A target was chosen with no regard to the group's size, or to the other moves under way.

**Fix.** An old home books room for its whole group on the target's disk before it copies (`maintain/booking.go`). If that is refused, it asks up to 64 other
sites. If none has room it empties the caches and waits. The first version then copied as far as it could, which [filled every disk](a-group-that-fits-nowhere-filled-every-disk.md).

**Disks that are already full of half copies** are mended by `maintain/surplus.go`. While a group has nowhere to go, a share that is neither a home nor a target deletes each file
that a home and one more node have reread. It vouches for nothing meanwhile, so two such shares never count on each other. A second copy is never deleted:
disks that are full of second copies alone have no room for the rebuild in any order.

**Left.** Groups are placed first come, first served, which can miss a tight packing.

**Cost.** One call between nodes for each try at a move. On nearly full disks, moves take turns.

**Tests.** `TestMovesLeaveEachOtherTheRoomToEnd`, `TestHalfCopiesOnTwoDisksHoldUpNoRebuild` and `TestAHalfCopyKeepsTheFilesThatLackTwoSoundCopies`.

**What went wrong on the way.** The first test passed on the old code, since its hook for making moves take turns looked for names that drafts don't have. And asking a disk for
its room waited for one that hung, which `TestNoCallWaitsForADiskThatIsFoundHung` showed.

## The fix let two groups go to and fro without end

**Found by** `TestHalfCopiesOnTwoDisksHoldUpNoRebuild`, which failed about 1 run in 25. Load was blamed at first, but a trace of each step showed two other causes.

**Cause.** A disk forgot a booking only when it was next asked for room. A group that was sent away and back before then was granted its old booking with no look at the room,
though its half copy had been deleted meanwhile. So two groups filled one disk, were sent to the other, deleted their surplus, and filled that one. Their rows kept one copy.

**Fix.** A booking has the revision of the group's place. A request with a later one is judged afresh. `TestAGroupThatIsSentBackBooksItsRoomAgain` shows it.

The other cause was [the test's own set-up](the-wedge-test-sometimes-had-too-little-room.md). With the old set-up, 5 or more of 291 runs went to and fro before the fix, and none of 210 after it.
