# Removal retired both holders of a version in lost+found

**Found by** a model tester that had written none of the code.

**How it showed.** Two nodes were off with whole disks, and a plain `cluster remove` retired both.

**Cause.** With two nodes out, a removal looked for a version in `lost+found` that lacked rows. One whose top page was on those two was not listed at all.

**Fix.** The janitor records the segments that `lost+found` does without, which can't be shown for two nodes that are out together. A removal goes by that record, and no longer lists `lost+found`.

**What failed.** The first fix used the census's record of rebuilt nodes, which a restart forgets. Another model tester showed that two disks that had died in turn then kept status unclear for good.

**Cost.** In a cluster that has ever been restored with loss, two nodes that are lost together need `--accept-loss`, even if `lost+found` has been deleted. Nobody can tell that it was deleted on those two.

**Test.** `TestDisksThatLostAndFoundDoesWithoutStaySoAfterARestart` and `TestTwoNodesThatWentTogetherAreNotRemovedWithAllOfAVersionInLostAndFound`. `TestALostNodeIsRemovedBesideLostAndFoundAndADiskThatHasBeenRebuilt` waits for a clear status before its second loss, where it looked only at the disks. At first status was clear a few ticks before the record was made, which an independent check of that test found.
