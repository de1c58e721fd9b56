# `--sk` blanked good data beside a marked gap

Found by a model tester that had written none of the code.

**How it showed.** On dedispersed noise with a gap of 10 ms, 11.7% was left out, with a warning of a pulsar.

**Cause.** The survey ignored swept gaps, so their zeros set the usual power.

**Fix.** Blocks have a share of the band outside swept gaps. Only those near the best share are clean, and a bin that the gap crosses is not tested. The reference does the same with its own delays.

**Cost.** Cells near a swept gap take longer to survey.

**Test.** `TestSKKeepsTheNoiseBesideASweptGap`, in `dsp/zap`.

Calling every block that a swept gap touches unclean was rejected: with a long sweep and a few lost packets, no block would be clean.
