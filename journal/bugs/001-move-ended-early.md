# A group's move ended before its files had arrived

**Found by** a model tester that had written none of the code.

**How it showed.** About 2 s into a rebuild, status showed two copies with half the pieces copied. Losing the last holder's disk then lost rows.

**Cause.** Any segment with files of the group could commit its move, once it had offered its own. The receiver has some after the first file.

**Fix.** Each old home offers its share to both new homes and remembers that, for one revision of the place, one start of each new home and one digest of
its own. Whoever would commit first asks the old homes that are neither lost nor failed (`maintain/rehouse.go`). A file that is only out of reach holds the
move up; one with no copy left does not, and its version is marked as hurt. If no old home gave anything, the new ones are stamped for a census.
A drained node that has been stopped under maintenance is not waited for once the other home has given, or its removal would take 30 minutes.

Groups that were left half moved need no migration: an audit lasts until a node has handed over, and the first start of this release takes a census.

**Cost.** One new call between nodes. A move waits for an old home that is down but not yet lost, and for the slower of the two.

**Tests.** `store/rehouse_test.go`, and the simulator's `two-losses`, `retire-stopped` and `maintain-in-rebuild`.

Two things have had [an independent check](../changed-tests.md), which put back a step of one test, and found that the script passes if it goes on. `TestAMoveByAHomeThatLacksFilesLosesNone` asserted the early commit, and is replaced by `TestAMoveWaitsForTheFilesOfBothHomes`;
three other tests that reached a half-moved group through the bug now make one directly or finish the move. And the tester's script can no longer say "kept": it gives up
if every piece has arrived when status is first clean. `TestARebuildIsShownUntilItsLastFileHasArrived` shows the promise.

**What went wrong on the way.** Several new tests passed at first for no reason, since they moved a group that the signal was not in. Running them on the old code showed that.
