# The wedge test sometimes had too little room

**Found by** model fixers, as a failure of `TestHalfCopiesOnTwoDisksHoldUpNoRebuild` in about one run of 25.

**Cause.** The test was wrong. It meant to shrink two disks to 2 and 3.5 groups, but shrank them to what some number of steps had copied, and the manifests' pages took some of those steps at random.
At 1.88 and 3.13, the four groups can't fit with their overhead. The first guess, that the nodes had not yet heard of the room, was wrong.

**Fix.** The setup copies until each group has the files that it is meant to have. The test's limit and checks are the same.
