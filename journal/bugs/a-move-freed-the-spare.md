# `redistribute` freed a spare that had been promised for a week

- **Found by.** A model tester who wrote none of the code (bug 179).
- **How it showed.** The spare had gone 25 s after the move.
- **Cause.** The old stripes became the spare, due at once, and the copies were released.
- **Fix.** A version keeps its spare and its date. Its record then says that the rows have left it, so that jobs plan by the new places, and read the spare only when all else fails.
- **Cost.** Until the new stripes are proven, they are backed by the two copies and not by the old stripes.
- **Tried or left.** Keeping the spare alone would have undone a job's rebalance for a week, since jobs plan by the spare's nodes.
- **Test.** `TestAMoveKeepsTheSpareForItsWeekButJobsGoByTheNewPlaces`.
