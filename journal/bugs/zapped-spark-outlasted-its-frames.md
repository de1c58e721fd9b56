# A zapped spark outlasted its frames

- **Found** by a model tester who wrote none of the code (bug 235).
- **How it showed.** By `--zap-by frames`, a spark of 1,000 times the noise's amplitude left 176 times its power.
- **Cause.** The dropped frames hold all but 1e-4 of an impulse's energy, however bright it is.
- **Fix.** Blanks are set to zero as well.
- **Cost.** Definition 4. A task clears them in what it reads.
- **Tests.** `TestWhatAZappedTimeHoldsChangesNothing` and `TestASparkThatIsFoundDoesNotRingBeyondItsFrames`.
