# `cluster rebalance` passed over paired signals in silence

Found by a model tester that had written none of the code.

**How it showed.** With 48 pieces by `scan` with paired mirrors, four nodes held 48, 0, 48 and 0 before and after, and the command succeeded.

**Cause.** Single pieces of paired versions were never moved, nor the first copies of `scan` and `stream` signals.

**Fix.** Paired pieces move so that each first segment still has one mirror (`placement.ShedPaired`). If the nodes are still uneven when all else has moved, a scan's or stream's first copies are split too. The manual promised both even nodes and one segment for a scan, and these conflict here: the administrator's later request wins, and `redistribute` undoes it. When the nodes end over 4% apart, the command says what can't move.

**Left.** The base of an append that is still open moves only by whole groups, since the append would keep its old files. A paired signal can end two pieces from even.

**What failed.** Moving only to the emptiest new pair left 8 pieces on one node and 4 on the others, and weighing disks as much as nodes left them 5% apart. First segments may also change their mirrors, and disks only break ties.

**Cost.** A split scan lies on more segments, and a paired one on more pairs, than was asked for.

**Test.** `TestARebalanceEvensOutEveryDistribution` and `TestARebalanceKeepsAScanTogetherWhileOtherRowsCanMove` in `storage/store`, and `TestShedPairedEvensTheNodesAndGivesEachSegmentOneMirror` in `storage/placement`.
