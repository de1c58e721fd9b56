# `remake` still took some amended inputs

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** After [the first fix](remade-from-another-description.md), a loaded amendment of `DEDISPERSED_DM`, of the rate under `--turns`, or of a join's bands still gave another result with no error.
- **Cause.** The result's description does not show those of its input.
- **Fix.** A result keeps a digest of its inputs' band, rate, dedispersion and layout whenever its own description could hide them. It replaces `input_freq_mhz`, which no release had.
- **Wrong guesses, and paths not taken.** A digest in every result is simpler, but no earlier command could then load any result's dump.
- **Cost.** An earlier command can't load the dump of a result that has a digest. Results of earlier releases have none, which stays a known issue.
- **Test.** `TestAResultKnowsWhatItsOwnDescriptionHidesOfItsInputs`.
- **What a tester found in the fix.** A plain fold's description hides its input's rate too, but for the seconds folded. Those are now compared, and a folded cut-out gets a digest.
