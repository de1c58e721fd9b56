# Slow uploads took the room that is kept for the catalog

**Found by** a model, as a lead from reading. A test of one store showed it.

**How it showed.** A stalled batch was moved to a disk that had only the catalog's room left. Enough of them would fill it.

**Cause.** Their files asked for no room, as [slow readers'](slow-readers-filled-the-disk.md) had not.

**Fix.** No such file is made once only the catalog's room is left. The batch stays in memory, as on a disk that has no room at all.

**Not chosen.** Refusing writes to a file that exists: the batch would be lost, and on a slow link so would each repeat. Nor refusing as soon as the disk
counts as full, since slow clients would then hold up others on every full node.

**Limit.** Files that were made in time may still grow, each to its batch's size.

**Cost.** On such a disk, a stalled upload keeps its memory for up to two minutes, and others through that node may wait.

**Test.** `TestASlowBatchMayUseAnyRoomButTheCatalogs`.
