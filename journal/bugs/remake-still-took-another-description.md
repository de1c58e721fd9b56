# `remake` still took some amended inputs

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** After [the first fix](remade-from-another-description.md), a loaded amendment of `DEDISPERSED_DM`, of the rate under `--turns`, or of a join's bands still gave another result with no error.
- **Cause.** The result's description does not show those of its input.
- **Fix.** A result keeps a digest of its inputs' band, rate, dedispersion and layout whenever its own description could hide them. It replaces `input_freq_mhz`, which no release had.
- **Wrong guesses, and paths not taken.** A digest in every result is simpler, but no earlier command could then load any result's dump.
- **Cost.** An earlier command can't load the dump of a result that has a digest. Results of earlier releases have none, which stays a known issue.
- **Test.** `TestAResultKnowsWhatItsOwnDescriptionHidesOfItsInputs`.
- **What a tester found in the fix.** A plain fold's description hides its input's rate too, but for the seconds folded. Those are now compared, and a folded cut-out gets a digest.

## Results with no digest

- **Cause.** The search had been for something in an old result that shows its input's description. There is nothing, but the input's identity does as well.
- **Fix.** If its description could hide a difference, an old result takes only the very version that it came from. A load now records the cluster, name and number that were dumped, and `remake` requires the result's cluster and the recorded name and number.
  Loads keep the time of creation, so an input that is newer than the result is refused too. That also covers earlier loads, `verify` and plots.
- **Cost.** Such a result, once loaded elsewhere, is not remade from the same file ingested again there, even with the same options. A new job still works.
- **Tests.** `TestAnOldResultOfABandIsNotRemadeFromOtherChannels`, `TestAnOldResultKnowsItsInputThroughALoad`.

## Through a third cluster, or an earlier release's load

- **Cause.** An older amendment could take the input's number where no load had recorded that.
- **A wrong guess.** Dumps were thought to need a new field. But only the cluster that made a result gives it a maker, or its input's ID as a source, and dumps have both.
- **Fix.** An input is the very version only if it and the result come from that cluster.
- **Cost.** Such an old result is not remade in a third cluster, or where an earlier release loaded it, even from the right input. A new job still works.
- **Tests.** `TestAnOldResultKnowsItsInputThroughAThirdCluster`, `TestAnOldResultWithNoMakerKnowsItsInputByItsID`.
