# Plots found a burst in pure noise beside a gap

- **Found by.** A model tester.
- **How it showed.** `plot --kind dm` and `pulse` gave S/N 13 to 69 at the edge of a gap, and 5 without the gap.
- **Cause.** A step of weight 0.05 was scored with the noise of whole steps. And the band's mean rose as a swept gap took its weak channels.
  A profile's nearly empty bins had the first fault too.
- **Fix.** With gaps or weights, a search takes each stream's power above that stream's mean, and divides each step by the noise of what is valid in it.
  Voltages are first split into up to 32 bands, since a gap sweeps across the bandpass within a channel too. A profile's bins are scaled by the root of their weight.
  The caption says how much of the pulse is in a gap.
- **Wrong guess.** A clipped mean would resist bright pulses, but power is skewed, and the bias adds up over the channels.
- **Cost.** `pulse` of 2^24 voltages of two polarisations with gaps takes 1.7 s, and 1.2 s without gaps.
- **Tests.** `TestASearchFindsNoBurstAtTheEdgeOfAGap`, `TestNearlyEmptyBinsAreNoPulse`.
