# An 8-bit `.fil` had the wrong level in a channel that was mostly zapped

- **Found by.** A model tester.
- **How it showed.** A channel with a weight under 1/2 throughout had median 178 and noise 13, not 64 and 8.
- **Cause.** The noise was measured only in samples of weight 1/2 or more. With none, the channel was scaled as one that has no noise.
- **Fix.** Where weaker samples are the majority they count too, drawn towards their mean as the file has them.
- **Test.** `TestEightBitSIGPROCLevelsAChannelOfLittleWeight`.
