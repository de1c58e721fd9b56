# Samples near 1e-44 gave a wrong result with `--band` or `--zap-band`

Found by a model tester that had written none of the code.

**How it showed.** The job committed zeros, which `verify` rejected, where it should have failed as too small.

**Cause.** The amplitude was measured after the view and the filter, which had rounded everything to zero.

**Fix.** It is measured on the stored samples.

**Cost.** A job with `--sk` on float32 samples measures them in its survey too.

**Test.** `TestSamplesTooSmallForFloat32AreRefusedBehindABandOrANotch`, in `dsp/method`.
