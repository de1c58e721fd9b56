# Gaps that overlapped were counted twice

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With a dead polarisation and a dropout in one batch, `info` and `gaps()` had 2,600 of 2,000 samples in gaps. Samples and weights were right.
- **Cause.** `MergeGaps` joins only gaps with the same streams or the same times, and nothing checked a batch for others that overlap.
- **Fix.** `signal.WithoutOverlaps` rewrites a batch's gaps as it arrives, only if they overlap. A resent batch also matches the form that earlier releases stored.
- **What is left.** Gaps that cross so often that they would become over 16,384 are kept as sent, and so are inherited ones and those stored already. Mending the count
  as it is read was rejected: inner pages store their sums, and crossing gaps can become the square of their number.
- **Cost.** A sweep over each batch's gaps: 0.5 s for 16,384 over 1,024 distinct streams, and 3 s for the worst that was tried.
- **Tests.** `TestGapsThatOverlapCountOnce`, `TestGapsWithoutOverlapsCoverEachSampleOnce`.
