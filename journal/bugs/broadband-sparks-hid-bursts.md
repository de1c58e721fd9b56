# Sparks in the whole band hid bursts

- **Found** by a model tester who wrote none of the code.
- **How it showed.** 50 or 12 sparks a second, or one of 1,000 times the noise's amplitude, hid bursts of S/N 25 from a default search.
- **Cause.** A coherent DM spreads each spark within a channel. Marks and peaks were judged by moments that the sparks had swollen, so much of each stayed in the measure.
- **Fix.** [Impulses](steps-and-trains-still-hide-pulses.md) are judged against medians, and go with their wings. That mended only the fastest train, so a very bright and straight one now goes alone.
- **Left.** Series and `--keep-interference` keep them.
- **Test.** `TestAFewSparksThatACoherentDMSpreadsHideNoBurst`.
