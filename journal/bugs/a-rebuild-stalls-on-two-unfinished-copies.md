# A rebuild can stall on nearly full disks

- **Found by** `make sim-daily`, in `split,1,0,stop,call:maintain.given,1`. It failed 1 run of 64, and then 2 of about 8 with more logging.
- **Cause.** A group is being rebuilt on a disk that can take only three quarters of it, when its last home is stopped for long enough to count as lost. The move ends with what was copied,
  and a second one copies those same files to the only other disk. The home then returns. Both disks are full of the same files, so the rest have one copy, and no disk has room for a sixty-fourth of the group.
- **Effect.** Nothing is lost, and status reports the rows that have one copy. It clears once any disk has room.
- **A fix, not built.** Split the group where the unfinished copy ends. The first part's move would then end, and free the other disk for the second. That needs the files to have been copied in order of name, or a split into many parts.
- **The fix that was built.** The disk with the unfinished copy calls the move off, and deletes the files that both homes have read back (`startAgain`). The next move is split to fit the room that this frees. It needs no order of copying.
- **Test.** `TestARebuildEndsThoughTwoUnfinishedCopiesHaveFilledTheDisks`. Its staging now labels the unfinished copy, as an offer would have.
