# The spectrum of real samples was taken as a response for complex ones

Found by a model tester that had written none of the code.

**How it showed.** By reading: it has the same band and can have the same length, but its bins are other frequencies.

**Cause.** The band was compared, and not the rate.

**Fix.** A complex response that states a band is refused if its rate is twice, or half, that of the transform.

**Cost.** None.

**Test.** `TestTheSpectrumOfRealSamplesIsNoResponseForComplexOnes`, in `dsp/recipe`.
