# `left_out` counted gaps as interference

Found by a model tester that had written none of the code.

**How it showed.** Zapping 1.25% of the band of a scan with 20% gaps reported 21.7%, and `--sk` warned of a pulsar.

**Cause.** The blanks that guard a stop band cover the gap itself, and all of them were counted.

**Fix.** A cell keeps what it blanks apart from what it counts, and counts only the guards outside gaps.

**Cost.** None. `verify` does not check `left_out`.

**Test.** `TestGapsAreNotReportedAsInterference`, in `dsp/zap`.
