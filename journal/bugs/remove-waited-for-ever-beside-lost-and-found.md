# A lost node could not be removed beside lost+found and a failed disk

**Found by** a model tester that had written none of the code. It came with the fix for removals, and was never released.

**Cause.** With two nodes out, a removal waited in case they shared files in `lost+found`. Nothing ended that, though each loss had been rebuilt.

**Fix.** It waits only while the losses are not known to be rebuilt, or a version in `lost+found` lacks rows.

**Cost.** While two nodes are out and there is a `lost+found`, each poll of such a removal lists it as `catalog found` does, which asks every node and reads the manifests there. That was not timed.
A version there that lacks rows for any other reason also holds the removal up, until the other node is back, `lost+found` is deleted, or `--accept-loss` is given.

**Test.** `TestALostNodeIsRemovedBesideLostAndFoundAndADiskThatHasBeenRebuilt`.
