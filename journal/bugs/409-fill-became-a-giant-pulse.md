# A lost packet of a 2-bit recording became a giant pulse

- **Found by** a model tester who wrote none of the code.
- **How it showed.** 4 KiB of zero bytes got 155,000 times the noise's power, at weight 1. It ruined a fold, and hid five bursts of ten. `verify` passed.
- **Cause.** Zero bytes are the lowest code, so the levels that follow the power took the sampler for saturated. Offset binary of 4 to 16 bits had the same fault at about 100 times the noise, and zeros dimmed every fold.
- **Fix.** A run of one value is a gap, for every later step: see [the decision](../a-recorders-fill.md). That also settles the suspicion about zero bytes in offset-binary samples, which was a real bug.
- **Cost.** A job that meets fill starts again, and reads its input twice. A clean one tries one value in 128, at 18 GB/s on a busy core.
- **Tests.** `TestNoiseWithFillFoldsAsItDoesWithout`, `TestFillIsFoundOnceItsSidebandIsReversed`, `TestAPolarisationThatIsOffLeavesTheOther`, `TestFillIsSuspectedAndClearedWhereverABoxCutsIt` and `TestAJobThatMeetsFillStartsAgainAndTakesItForAGap`.
