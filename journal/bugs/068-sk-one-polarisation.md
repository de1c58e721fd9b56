# `--sk` left interference in one polarisation where the other had a gap

Found by a model tester that had written none of the code.

**How it showed.** An impulse and a carrier stayed in the voltages at weight 1, and `left_out` was 0.

**Cause.** The survey merged both polarisations' gaps, so the cell was neither tested nor blanked.

**Fix.** Each polarisation has its own clean blocks, kurtosis and, where the other has a gap, its own limit on impulses. The blanks that guard a stop band take only the ends of such a gap.

**Cost.** None.

**Test.** `TestSKCleansOnePolarisationWhereTheOtherHasAGap`, in `dsp/zap`.
