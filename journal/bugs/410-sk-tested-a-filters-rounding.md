# Behind a filter, --sk tested the rounding errors in runs of zeros

- **Found by** a model tester who wrote none of the code.
- **How it showed.** With `--rm` or `--taps`, a fold of a recording that was a third zeros was up to 0.08 from the reference. With half zeros, `--sk` kept under 3% of the clean noise.
- **Cause.** `--sk` knew an empty block by its exact zeros, and the filter ran first.
- **Fix.** Runs of zeros are [fill](../a-recorders-fill.md), and are found in the stored samples. The filter then widens and clears them like any gap. Voltages keep them as gaps, so `--sk` in a second job is right too.
- **Cost.** That of bug 409.
- **Test.** The last two cases of `TestNoiseWithFillFoldsAsItDoesWithout`.
