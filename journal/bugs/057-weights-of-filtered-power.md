# A filtered filterbank or profile had wrong weights

Found by a model tester that had written none of the code.

**How it showed.** After a filter of ones, lost samples had weight 1 and good ones 0, and an export overwrote a burst. `verify` passed.

**Cause.** Stored weights were dropped and made again from the gaps, without their sweep. A profile's gaps were also scaled by its bins a second time.

**Fix.** The last stage copies the stored weights (`weight.Carrying`). The spectrum of power keeps them too, for `ifft`. A transform whose result can't keep them is refused, as is a complex response on power that has lost samples. A part of a profile states its own `folded_seconds`. `verify` compares the weights with the input's.

**Cost.** Format: the spectrum of weighted power has a further complex stream for each channel, which earlier releases don't know. Results that were stored with wrong weights must be made again.

**Test.** `TestAJobThatMovesNothingChangesNoWeight`, `TestAPartOfAProfileKeepsItsWeightsAndItsTime` and `TestWeightsThatCannotBeKeptAreRefused`, in `dsp/method`.

Refusing every transform of weighted power was considered. Every profile stores weights, and the spectrum of a dedispersed series is how pulsars are found, so that would have broken ordinary use.
