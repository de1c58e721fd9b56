# Plots of oversampled channels had wrong frequencies

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A tone at 1403.70 MHz was drawn at 1403.44.
- **Cause.** A channel's whole sample rate was spread over its nominal width. The transform of real samples in several channels was drawn as
  if it were one.
- **Fix.** Each bin goes to the row of its sky frequency, and those beyond a channel's edges are left out. The transform of real samples
  shows each channel's positive half, against sky frequency.
- **Cost.** None.
- **Test.** `TestAToneInAnyOfSeveralChannelsIsDrawnAtItsSkyFrequency`.
- **What was tried.** Bins that fell exactly on a row's edge left some rows empty, until they were nudged.
