# A carrier outside --band rang at each gap

- **Found by** a model tester who wrote none of the code.
- **How it showed.** Noise with a gap in every turn folded to a pulse of 3 to 17 times its level.
- **Cause.** Only a search of wide samples had guards against that, and only from 10,000 times the band's power.
- **Fix.** Every job that takes a part of a channel, and has gaps or leaves anything out, measures the channel's power against the band's in each cell that has a break. It blanks one block on each side from a ratio of 2, and two from 100.
- **Wrong guesses.** Keeping the old limit would have missed the report's own carrier, at 5,000. The reference took the channel's level before any rotation or zapped time, which did not matter at 10,000 and did at 2. Against the band's median block, a bright pulse passed for a carrier, so the new limits go by its mean.
- **Found again** by a second tester. A carrier of 0.8 times the channel's noise, just outside a 64th of it, passed under those limits and folded to S/N 75. So the energy that rings into the gaps is measured too, and needs a guard from 5 times a sample's.
- **Cost.** Such a job has a survey stage, which reads only the cells beside gaps.
- **Tests.** `TestNoiseFoldsFlatBesideACarrierOutsideTheBand` and `TestNoiseFoldsFlatBesideAWeakCarrierJustOutsideANarrowBand`.
