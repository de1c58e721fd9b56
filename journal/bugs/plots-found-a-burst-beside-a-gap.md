# Plots found a burst in pure noise beside a gap

- **Found by.** A model tester.
- **How it showed.** `plot --kind dm` and `pulse` gave S/N 13 to 69 at the edge of a gap, and 5 without the gap. A profile gave 13.
- **Cause.** A step or bin of weight 0.05 was scored with the noise of whole ones. And the band's mean rose as a swept gap took its weak parts.
- **Fix.** With gaps or weights, a search takes each stream's power above that stream's mean, and divides each step by the noise of what is valid in it. A profile does the same by bands.
  Within a channel, the drift of a sweep of 32 steps or more is taken out by a local mean, bounded by the change of weight. For a shorter sweep, voltages are split into up to 32 bands.
  The caption says how much of the pulse is in a gap.
- **What failed.** Splitting alone left S/N 11 with long sweeps and a quarter of the data lost, probably as power leaks into the lost bands. It can't help one channel of a filterbank, which gave 83.
  Scaling a profile's bins by their total weight missed a bin in which one channel is nearly empty.
- **Still open.** A filterbank of one channel has the drift in its values, since a weight is a share of the band and not of its power. So a `.dat` of it has a burst (S/N 42 for a bandpass of ±20%),
  and so has its plot if the sweep is under 32 steps (17 for ±50%). It has [its own entry](wide-channels-drift-beside-a-gap.md).
- **Cost.** `pulse` of 2^24 voltages of two polarisations takes up to 1.7 s with gaps, and about 1.1 s without. A real pulse within the sweep of a gap's edge is lowered as its width nears a sixteenth of the channel's sweep.
- **Tests.** `TestASearchFindsNoBurstAtTheEdgeOfAGap`, `TestAGapThatSweepsAcrossABandpassIsNoBurst`, `TestAShortSweepOfVoltagesAcrossABandpassIsNoBurst`, `TestNearlyEmptyBinsAreNoPulse`.
