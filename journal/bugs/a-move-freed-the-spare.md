# `redistribute` freed a spare that had been promised for a week

- **Found by.** A model tester who wrote none of the code (bug 179).
- **How it showed.** The spare had gone 25 s after the move.
- **Cause.** The old stripes became the spare, due at once, and the copies were released.
- **Fix.** A version keeps its spare and its date. Its record then says that the rows have left it, so that jobs plan by the new places, and read the spare only when all else fails.
- **Cost.** Until the new stripes are proven, they are backed by the two copies and not by the old stripes.
- **Tried or left.** Keeping the spare alone would have undone a job's rebalance for a week, since jobs plan by the spare's nodes.
- **Test.** `TestAMoveKeepsTheSpareForItsWeekButJobsGoByTheNewPlaces`.
- **What it missed.** An append's spare continues the old stripes of its base, and any other code there made it due at once. Another model tester showed that. Now only stripes that must go do: see `TestAnAppendKeepsItsSpareThoughItsBaseHadAnotherCode`.
- **Still open.** A drain that narrows the code still frees such a spare, once the new stripes are proven and whole. Its manifest lists the wide stripes, for which the cluster no longer has nodes.
  A new holding could link its copies to the new base, but under other names, which no earlier backup knows. That was not built. `TestAnAppendKeepsItsSpareThroughANarrowerCode` is expected to fail.
