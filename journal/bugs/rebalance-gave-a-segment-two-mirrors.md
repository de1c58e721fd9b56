# `cluster rebalance` gave a paired signal's segment two mirrors

Found by a model, from `TestARebalanceEvensOutEveryDistribution`, which failed now and then when its process was paused.

**How it showed.** After a rebalance, one segment's pieces of a signal with `--mirrors paired` had their second copies on two segments. No row was at risk.

**Cause.** Only the moves of single pieces knew of pairs. A whole group's first copies could go to a segment that had another of the version's groups.
In that test it depended on where the page was written, but beside a confined signal it happened nearly every time.

**Fix.** The first copies of such a version's groups are anchored, even in the last resort. They move as single pieces.

**Left.** If two of a version's groups have the same homes, one's mirror can still move without the other's. That is from reading the code, and was not seen.

**Wrong guess.** That a slow disk had passed a copy on.

**Cost.** Each round reads the manifests of paired versions. Their groups' first copies move only by pieces, also those of other versions in the same groups, and not at all for an open ingest.
A model tester measured that, from three nodes to six with an ingest open: 47% uneven against 22% before, and in another case two new nodes left empty against one.
The fix stays, since that ends with a rebalance after the close, and two mirrors were for good.

**Test.** `TestARebalanceMovesNoWholeGroupThatWouldGiveASegmentTwoMirrors` in `storage/store`.
