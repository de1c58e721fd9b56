# Channels oversampled by 2 were taken for real samples

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With `OS_FACTOR 2/1`, SQL gave a tone at 1400.3 MHz as 1399.8, and a `.dada` export moved `FREQ` by half a channel.
- **Cause.** `Meta.Mirrored` guessed from the rate alone.
- **Fix.** It heeds `OS_FACTOR`, which stored headers have kept, so old signals are mended too.
- **Cost.** None. `dedisperse` still refuses such a signal.
- **Test.** `TestChannelsOversampledByTwoAreNotTakenForRealSamples`.
