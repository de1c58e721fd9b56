# A cancelled drain emptied the queue of seals

- **Found by** a model tester who wrote none of the code (bug 401). After a drain to seven nodes was cancelled, 38 of 40 recordings stayed unsealed, and status showed none waiting.
- **Cause.** Marks were deleted while too few nodes were in use, and the next walk found the room as it had been.
- **Fix.** A mark stays until fewer than eight nodes are left that have not been removed. Keeping it for ever was rejected: a cluster of five that has replaced three nodes would report every recording as waiting. The walk is also repeated whenever a node is added.
- **Cost.** None.
- **Tests.** `TestADrainLeavesTheQueueOfSealsUntilItsNodeIsRemoved`.
