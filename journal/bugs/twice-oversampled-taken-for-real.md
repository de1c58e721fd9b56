# Channels oversampled by 2 were taken for real samples

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With `OS_FACTOR 2/1`, SQL gave a tone at 1400.3 MHz as 1399.8, and a `.dada` export moved `FREQ` by half a channel.
- **Cause.** `Meta.Mirrored` guessed from the rate alone.
- **Fix.** It heeds `OS_FACTOR`, which stored headers have kept, so old signals are mended too.
- **Cost.** None. `dedisperse` still refuses such a signal.
- **Test.** `TestChannelsOversampledByTwoAreNotTakenForRealSamples`.

## An exported array lost the key

A model tester found that a `.npy` of such channels, ingested again, had a 1400.3 MHz tone at 1399.8. Its description kept only the keys in `meaningKeys`,
and the fix above had made `OS_FACTOR` one of those without listing it. It is listed now. The test is `TestAnArrayOfOversampledChannelsIsNotTakenForRealSamples`.
