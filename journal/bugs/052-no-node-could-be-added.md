# After a restore, no node could be added

**Found by** a model tester that had written none of the code. A node had been added and removed since the backup, and only the cluster's directory knew.

**Cause.** The directory asked for the number after its own last, and the catalog refused the gap.

**Fix.** Each command that changes nodes first tells the catalog of those that only the directory has, with their segments and standing. Filling the gap with removed nodes would have retired one that is merely down.

**Cost.** A field in `PlaceNode`.

**Test.** `TestANodeCanBeAddedAfterOneThatOnlyTheDirectoryKnows`.
