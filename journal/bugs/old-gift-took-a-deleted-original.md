# An earlier release's gift of a copy took its deleted original's results

**Found by** a model tester of the fix that gave each copy a lineage of its own.

**How it showed.** Bob published the copy that he had been given, and with it Ann's results of her original.

**Cause.** That gift had named Bob in the embargo that the two shared. With the original gone, he was taken for its owner.

**Fix.** If the copy's records were written with another owner, the deleted original's embargo goes to the administrator. That sign was not enough, and [the events](rewritten-gift-took-a-deleted-original.md) have replaced it.

**What failed.** At first it went back to that earlier owner. Another model tester gave Bob both, and Ann could then publish his results.

**Cost.** Only an administrator can change that embargo. Neither user can read its results unless they are in its project.

**Test.** `TestAnEarlierReleasesGiftOfACopyHasNoHoldOnItsDeletedOriginal`.
