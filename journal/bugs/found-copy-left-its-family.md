# A copy of a copy, from lost+found, did not follow its original

**Found by** a model tester of the fix that gave each copy a lineage of its own.

**Cause.** It joined the family of the copy that it was made from, which the restored catalog had never heard of.

**Fix.** The forgotten copy first rejoins the family of its original, which its record names.

**What failed.** At first the new copy joined the original in place of the forgotten one. Another model tester showed that `set` then missed the forgotten copy's results.

**Cost.** None.

**Test.** `TestACopyFromLostAndFoundOfACopyFollowsTheOriginal`.
