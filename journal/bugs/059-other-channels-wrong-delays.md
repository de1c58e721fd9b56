# Other channels of voltages referred to each channel had wrong delays

Found by a model tester that had written none of the code.

**How it showed.** `filter` without a DM, to other `--channels`, put pulses up to 1,195 samples from where the label said, and noise ran from 0 to 1.5 of its level beside a gap.

**Cause.** The result kept the label "each channel at its own centre", whose meaning depends on the channels, while the samples kept the delays of the input's.

**Fix.** Such a job dedisperses again at the input's own DM, to the centres of its own channels (`keepReference`). Its record shows that DM, and its default name is unchanged.

**Cost.** The values of such a request change. `verify` rejects a result of the old rule, but it takes this rule from the recipe, so it could not notice if the rule were taken out; the test does that by physics.

**Test.** `TestOtherChannelsOfVoltagesThatAreReferredToEachChannel`, in `dsp/method`.
