# `--sk` blanked good data beside unmarked zeros

Found by a model tester that had written none of the code.

**How it showed.** Where zeros filled 55% of a cell, all its real samples went as impulses.

**Cause.** The median power was 0, and so was the limit.

**Fix.** A block of zeros is not clean, and is not blanked. It keeps the weight that it has without `--sk`.

**Cost.** None.

**Test.** `TestSKKeepsTheNoiseBesideUnmarkedZeros`, in `dsp/zap`.

Only exact zeros count. Within one cell, faint samples beside noise can't be told from noise beside a long impulse.
