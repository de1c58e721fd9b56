# A copy of a copy, from lost+found, did not follow its original

**Found by** a model tester of the fix that gave each copy a lineage of its own.

**Cause.** It joined the family of the copy that it was made from, which the restored catalog had never heard of.

**Fix.** It joins that of the first original, which its record names.

**Cost.** None.

**Test.** `TestACopyFromLostAndFoundOfACopyFollowsTheOriginal`.
