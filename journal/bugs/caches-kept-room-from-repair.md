# Caches kept the room that a rebuild needed

**Found by** a model tester that had written none of the code. It is the sibling of [the same for jobs](022-caches-kept-room-from-jobs.md).

**How it showed.** With nearly full disks, two recordings still had one copy after 70 s, and the caches were untouched. Without caches the rebuild took 12 s.

**Cause.** Only ingests, loads and jobs asked the caches for their room.

**Fix.** So does every mover now, in `AsMover`, which covers `redistribute`, rebalances and copies from the trash or lost+found, and every background step, in `Keeper.repeat`.
A repair asks when it has no site, no [booking](half-copies-wedged-a-rebuild.md) or a refused offer, and lost+found when it has no site. Since these retry for ever, a node
that has found every cache empty does not ask again for 15 ticks.

**Cost.** While some repair lacks room, the caches stay empty. A job whose own rebalance lacks room empties them, but goes on without the move, as before.

**Tests.** `TestARebuildGetsTheRoomOfTheCaches` and `TestAMoveOrACopyGetsTheRoomOfTheCaches`.
