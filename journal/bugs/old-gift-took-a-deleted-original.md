# An earlier release's gift of a copy took its deleted original's results

**Found by** a model tester of the fix that gave each copy a lineage of its own.

**How it showed.** Bob published the copy that he had been given, and with it Ann's results of her original.

**Cause.** That gift had named Bob in the embargo that the two shared. With the original gone, he was taken for its owner.

**Fix.** The owner with which the copy's records were written is put back.

**Cost.** If both were given to Bob, and the original has gone, its results stay Ann's to change.

**Test.** `TestAnEarlierReleasesGiftOfACopyHasNoHoldOnItsDeletedOriginal`.
