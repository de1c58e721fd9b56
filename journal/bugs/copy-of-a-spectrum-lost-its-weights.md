# A copy of a weighted spectrum lost its weights

**Found by** a model tester that had written none of the code.

**How it showed.** The spectrum of a zapped filterbank, or of any profile, was stored again from Python or an exported `.npy` with no note. Its inverse gave the zapped zeros weight 1, which halved the mean power.
A profile's spectrum also lost the length of its last sub-integration, and one of four products was refused, with advice to transpose it.

**Cause.** [The earlier refusal](npy-lost-what-its-power-is.md) looked for gaps that rest on weights. Zaps and folds give weights with no gap. The export worked out a spectrum's length as if its samples were times. Both readers allowed four products by the kind alone.

**Fix.** A version's description says whether it `keeps_weights`. Python asks that, and an export notes it in the file's header, so a pipe is refused too. A spectrum's length is left alone, and whatever was made from power may have four products.

**Cost.** Those spectra are copied by `dump` and `load`. A copy that was made so before can't be told from a spectrum that had no weights.

**Tests.** `test_a_spectrum_with_weights_is_refused_before_it_is_begun`, with two more cases, and `test_a_spectrum_of_four_products_is_stored_again`. The length has no test of its own, since a profile's spectrum is refused unless every weight is 1.
