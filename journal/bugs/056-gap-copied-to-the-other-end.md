# A filter copied a gap to the other end of the signal

Found by a model tester that had written none of the code.

**How it showed.** After `filter`, or `fft` and `ifft`, dedispersed voltages had a second gap beyond their other end. A filterbank of them read 1.8 times the noise there. `verify` passed.

**Cause.** Those jobs wrap, so the gaps of neighbouring laps were listed as far as the input's own sweep reaches. A swept gap counts only within its lap, and a stored gap can't say so.

**Fix.** A job that takes nothing from round an end lists no other lap. One that does, as a second dedispersion with `--edges wrap`, lists them only if the swept gaps repeat from lap to lap, as after a first job that wrapped. Otherwise the samples that it takes from round the ends become a plain gap. `verify` tests a result's gaps against its input's, with its own delays.

**Cost.** That plain gap gives up some good samples, as `trim` would. A false gap that is already stored can't be told from a true one, so such a result must be made again; `verify` rejects it.

**Test.** `TestAJobThatMovesNothingChangesNoWeight`, `TestNoiseStaysLevelThroughAnyChain` and `TestVerifyFindsWrongGapsAndWeights`, in `dsp/method`.

Taking other laps only as far as the job's own chirps reach is not enough: the copy is still wrong for the samples just beyond that reach.

Weights had twice been seen 1% off with `--edges wrap` and gaps, and never traced. About 1,000 random jobs and chains after this fix showed no such error, so whether this was its cause is not known.
