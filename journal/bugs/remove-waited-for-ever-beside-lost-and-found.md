# A lost node could not be removed beside lost+found and a failed disk

**Found by** a model tester that had written none of the code. It came with the fix for removals, and was never released.

**Cause.** With two nodes out, a removal waited in case they shared files in `lost+found`. Nothing ended that, though each loss had been rebuilt.

**Fix.** It waits only while the losses are not known to be rebuilt. [A later fix](remove-retired-both-holders-of-lost-and-found.md) has that record cover `lost+found`.

**Cost.** None of its own.

**Test.** `TestALostNodeIsRemovedBesideLostAndFoundAndADiskThatHasBeenRebuilt`.
