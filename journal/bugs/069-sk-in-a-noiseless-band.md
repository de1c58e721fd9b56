# `--sk` in a `--band` with no noise committed a result that failed `verify`

Found by a model tester that had written none of the code.

**How it showed.** A test tone outside the band gave errors of 2.6 against 4e-6.

**Cause.** The band held only float32 rounding, which the job tested and the reference did not have.

**Fix.** The survey learns the whole channel's power from the view. Blocks and bins with under 1e-9 of it are not tested.

**Cost.** With `--band` within a channel, the survey reads its stored samples twice.

**Test.** `TestSKDoesNotTestTheRoundingOfANarrowBand`, in `dsp/zap`.

A statistic of real noise that falls within float32's rounding of its limit can still be decided differently by the job and by `verify`. The manual says so.
