# With `--sk`, lost packets blinded a search

- **Found by.** A model tester who wrote none of the code. The fix of bug 222 exposed it.
- **How it showed.** With a small offset, and 2.5% lost in runs of 16 zeros, 72% of the input was left out, and two of four bursts with it.
- **Cause.** Dropouts had become gaps. Any stop band had the blocks around every gap blanked, however weak its tone, so 16 samples cost 768. Listed gaps had always done that.
- **Fix.** Gaps are guarded only if the stopped bins have over a fifth of the power, or a band is listed. The same search now leaves out 2%, and lists all four.
- **Also, by reading.** The reference guarded a dropout from the next cell, which a node never sees. It now does as the nodes do. That has no test of its own.
- **Cost.** A strong carrier beside many gaps still costs as much, and the job reports it.
- **Test.** `TestShortGapsBesideAWeakCarrierCostOnlyThemselves`.
