# A member that could not catch up counted as a copy

- **Found by.** A model tester who wrote none of the code, in three finds. [The reserve](full-disk-blocked-a-recovery.md) had caused the first two.
- **How it showed.**
  1. A member missed 6,000 commits, on a disk with room for just two copies. The leader's copy did not fit beside the reserve, and was sent again for ever. Status was clear, `maintain` agreed to another node's stop, and that stopped the catalog.
  2. Two nodes with such disks could not borrow a full node's log, so no recovery ended.
  3. The first also showed with room to spare, behind a closed catalog port. The fix of bug 209 held only for a member with no log.
- **Cause.** The reserve was given up only as a member started. And a member took part if it had a leader and a log, however old.
- **Fix.** A member that has no room for a copy ends, as it does for any other write, and rejoins with the reserve. The reserve is also given up before a log is borrowed. Each member tries a read in every election timeout. If that times out and no commit has come in meanwhile, it takes no part, and status shows it as joining.
- **Cost.** One read a second for each member.
- **Wrong guesses.** The test first blocked the copy by renaming its folder, but etcd's purge ended the member after 30 s, so it passed without the fix. A limit on file sizes broke the log instead. Behind a closed port it still caught up in a third of runs:
  a leader keeps its whole log for 30 s after it has sent any copy. The tester's two scripts pass without their trigger for the same reason, unless they wait that long.
- **Tests.** `TestAMemberThatFellFarBehindCatchesUpOnADiskThatHasFilled`, `TestTheReserveIsGivenUpBeforeALogIsBorrowed` and `TestAMemberThatCannotCatchUpIsNotCountedAsACopy` each fail without their fix.
  With that wait, the first script is kept, and the third stops because `maintain` refuses. The second is kept as it is.

## A reserve that was left behind

The same tester once saw a member stay on its refuge, since the reserve on its own disk had not been given up while that hung. Each node now keeps giving up those of the homes that its member has left, which
`TestAReserveThatWasLeftOnAnotherDiskIsGivenUp` shows. Its script is kept, now that [the member does move](a-member-that-could-not-die-was-not-replaced.md).
