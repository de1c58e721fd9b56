# lost+found was not rebuilt after an empty disk

**Found by** a model tester that had written none of the code, trying to break the fix for removals. Two nodes returned in turn with empty disks, each before it counted as lost, and 10 of 16 versions could not be brought back.

**Cause.** Copies were made only while a node was lost, draining or had a failed disk. That was meant to leave alone what an operator deletes.

**Fix.** Every start asks for a pass too, and its audit stays open until that has ended, so status does not give the all-clear before.

**Cost.** While there is a `lost+found`, each start has every node look for all its files. Deleting it during a start may bring some back.

**Test.** `TestLostAndFoundIsRebuiltAfterAnEmptyDisk`.
