# `accept-loss` zeroed sound samples inside inherited gaps

**Found by** a model tester that had written none of the code.

**How it showed.** Real samples of a result that had been stored again read as zero, in streams that had lost nothing.

**Cause.** Merging the gaps dropped `Inherited` and `Swept`.

**Fix.** Inherited gaps pass through as they are.

**Cost.** None. Versions that were made so stay wrong: drop them, and accept the loss again.

**Tests.** `TestAcceptingALossLeavesInheritedGapsAsTheyAre`.
