# Half copies stopped a rebuild that would have fitted

**Found by** a model tester that had written none of the code.

**How it showed.** Four groups needed a home, on two disks with room for 1.7 and 3.7. Two filled the smaller together and were sent on to the larger, which then
filled too. No move ended, so no half copy was deleted, and the rows kept one copy. Drains did the same.

**Cause.** A target was chosen with no regard to the group's size, or to the other moves under way.

**Fix.** An old home books room for its whole group on the target's disk before it copies (`maintain/booking.go`). If that is refused, a rebuild or drain asks up to 64 other
sites. If none has room it empties the caches, waits for the booked moves, and then copies as far as it can: a group's size counts each link to a file, so it may fit after all.
A move between fit homes is never redirected, since the parting of copies that share a rack would begin it again for ever.

**Left.** Nothing new is deleted, since a half copy may be the only sound one of some rows. So disks that are already full of half copies stay so until there is room for one group
somewhere. Deleting a file once a home and the present target have both read theirs would mend that, and was not built. Groups are placed first come, first served, which can miss a tight packing.

**Cost.** One call between nodes for each try at a move. On nearly full disks, moves take turns.

**Tests.** `TestMovesLeaveEachOtherTheRoomToEnd` and `TestAGroupThatFitsNowhereIsCopiedAsFarAsItGoes`. `TestHalfCopiesOnTwoDisksHoldUpNoRebuild` is expected to fail.

**What went wrong on the way.** The first test passed on the old code, since its hook for making moves take turns looked for names that drafts don't have. And asking a disk for
its room waited for one that hung, which `TestNoCallWaitsForADiskThatIsFoundHung` showed.
