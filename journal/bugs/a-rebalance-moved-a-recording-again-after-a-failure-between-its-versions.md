# A rebalance moved a recording again after a failure between its versions

**Found by** a model, with stops of 11 s in `TestFromEightNodesToTenLittleMoreThanTheLeastMoves`. One run copied 2.2 times the least. No row was at risk, and the disks ended even.

**Cause.** The versions of a recording move in turn, each by its own transaction. A move waits out a failure only if it has copies to lose, and it counted only those of the present version.
So when `x@1` had moved and `x@2` failed before its first copy, the move gave up. The rebalance went back to its sizes from before the move, and shed as much of `x@1` again.
That overfilled the new nodes, and the next try moved the excess back.

**Fix.** `persist` also counts the copies that it has made for the earlier versions. A lost race still ends a move that has no copies of its own, since the earlier version may have been moved or purged.

**Test.** `TestARebalanceCopiesNoMoreForAFailureBetweenTheVersionsOfARecording` failed 10 of 10 runs without the fix, at 2.3 times the least. With it, 1.02.
Going from three nodes to four did not show the bug, nor did a silence long enough to fail the second move of `x@1` too.

**Not covered.** A move can still end between two versions: by a lost race, a failure to register the next mover, a new janitor, or a node that is lost. The rebalance may then copy more than it needs, as before.
Mending that would mean finishing such a recording before the disks are measured, which was not tried.

**Cost.** Such a move now holds up the rebalance's other versions for up to an hour, as one with copies of its own already did.
