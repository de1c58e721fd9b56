# `--zap-band` left a carrier in an oversampled neighbour

Found by a model tester that had written none of the code.

**How it showed.** A listed carrier stayed at 51 times the noise in the next channel, and `verify` passed.

**Cause.** A range was tested against a channel's nominal width, and not the band that it samples. The reference shared that code.

**Fix.** It is tested against the sampled band. The reference works out the stop bands for itself.

**Cost.** None.

**Test.** `TestAListedBandLeavesAnOversampledNeighbour`, in `dsp/zap`.
