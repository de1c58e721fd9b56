# Millions of gaps were all held at once

- **Found by.** A model tester who wrote none of the code (bug 318).
- **How it showed.** With 2 million gaps, one `fft` took every node to about 1,000 MiB, and four first pages of the gaps took one to 1,550.
- **Cause.** Each stripe of a transpose spans the whole signal, and read all its gaps to keep those that began in it. Each page of the list sorted them all. Every node of a job also kept them all in its list of the input's pieces, and tasks reported theirs as JSON.
- **Fix.** A stripe keeps the gaps of as many consecutive samples as it has, and reads only those. Readers never depended on which stripe has a gap. The list is made about 32,000 gaps at a time, cut where no gap touches. If one gap spans over 131,072 others, it waits for a turn to hold them. Jobs list pieces without their gaps, and report them packed. The `fft` now peaks at 462 MiB, and the pages at 231.
- **Wrong guesses, and paths not taken.** Mending the stripes alone left the driver at 976 MiB. Cutting a stripe's range into windows by the number of gaps would let two stripes cut differently, after a move, and lose a gap between them.
- **Cost.** A long gap of a result is stored in up to one part for each stripe. A late page still goes through the gaps before it. The slow `export` and `plot` that the tester saw once were not tried.
- **Test.** `TestStripesShareOutTheGapsAndEachReadsOnlyItsOwn`, `TestGapsAreListedAFewAtATime`, `TestTheGapsOfAResultsStripesAreCountedInParts`.
- **The commit and `info`** at first still held all of a result's gaps, at up to 150 bytes each, since any stripe might lengthen any gap. A tally that comes to hold 65,536 now starts again, and looks ahead for where the later stripes' gaps begin, such pages get no summary, and the driver unpacks a piece's gaps only as it lists it.
  The driver still has them all packed, at about 10 bytes each. `info` reads such a result's leaves twice, and for an earlier release's result it still holds all, in a turn. `TestATallyOfStripesHoldsOnlySomeOfTheirGaps` had been expected to fail.
  A model checker found that this fix at first did little, since each leaf was still settled at its own start, and that the rewritten test passed without it. Both are mended.
- **An earlier release's transpose** deals its gaps to the stripes in turn, so looking ahead told nothing, and `info` held them all. Its inner pages also list every gap under them as an edge, which each reader decoded.
  The second pass now sorts: it puts each stripe's gaps on a `shelf` in runs of 64, and takes the runs back by where they start. That replaced the look ahead. A summary with over 65,536 edges is passed over as it is decoded.
  Beyond some hundreds of thousands of gaps `info` needs a scratch file, of about 15 bytes a gap. Not chosen: a pass over the leaves for each window of time, which is quadratic. The test's interleaved case is now an ordinary check, and has such a page.
