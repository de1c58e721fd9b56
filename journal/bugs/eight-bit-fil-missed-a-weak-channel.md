# An 8-bit `.fil` had the wrong level in a channel that was mostly zapped

- **Found by.** A model tester.
- **How it showed.** A channel with a weight under 1/2 throughout had median 178 and noise 13, not 64 and 8.
- **Cause.** The noise was measured only in samples of weight 1/2 or more. With none, the channel was scaled as one that has no noise.
- **Fix.** Where weaker samples are the majority they count too, drawn towards their mean as the file has them.
- **Test.** `TestEightBitSIGPROCLevelsAChannelOfLittleWeight`.

## Again, for a channel that is valid for a moment

- **Found by.** The model that made the fix above, by reading.
- **How it showed.** A channel that was valid in none of the 8 measured stretches had its median at code 248, with no room for a pulse. With one valid sample in them, its noise was 80 codes.
- **Fix.** A channel with under 128 valid values in the stretches is sampled afresh, from its first 1,024 valid ones in the export.
- **Cost.** The weights of a channel that has nothing valid are read once more.
- **Test.** `TestEightBitSIGPROCLevelsAChannelThatIsValidForAMoment`.
