# Five wild samples misled a search

- **Found** by a model tester who wrote none of the code.
- **How it showed.** After five floats of 1e8 times the noise, bursts of DM 100 seconds away were listed at DM 12 to 28.
- **Cause.** Over eight wild values were all kept, in case they were a giant pulse.
- **Fix.** Up to 4,096 are dropouts if they are over 65,536 times the usual size, which 16 bits could not hold.
- **Cost.** A second pass over a part that has many large values.
- **Left.** More than that, or over eight between the two limits, still ring.
- **Tests.** `TestWildSamplesHideNoBurst`.
