# Samples with an offset failed the self-check

Found by a model tester that had written none of the code.

**How it showed.** Real samples with a mean of 20 and a deviation of 12 failed every run at DM 557, with "samples and their edge series disagree".

**Cause.** The check allowed for errors that add at random. Those of an offset, or of a carrier near the band's edge, add in step over all the samples that one sample of the edge series is made from, and at every witness.

**Fix.** The allowance grows as the root of that number of samples, over 16, and with the series' own norm. The series carries one part in `factor` of the band, so the damage to a result that can pass does not grow.

**Cost.** One sum of squares over the short series. The check of the series is looser at large factors: 3e-4 of noise for a read of 2^18 samples.

**Test.** `TestDecimationPassesOffsetsAndCarriers`, in `dsp/method/subbands`. `TestDecimationChecksItself` still catches its damage, unchanged.

The first term alone was tried first. Noiseless float32 offsets still failed it at factors of 2^18 and more.
