# `redistribute` freed a spare that had been promised for a week

- **Found by.** A model tester who wrote none of the code (bug 179).
- **How it showed.** The spare had gone 25 s after the move.
- **Cause.** The old stripes became the spare, due at once, and the copies were released.
- **Fix.** A version keeps its spare and its date. Its record then says that the rows have left it, so that jobs plan by the new places, and read the spare only when all else fails.
- **Cost.** Until the new stripes are proven, they are backed by the two copies and not by the old stripes.
- **Tried or left.** Keeping the spare alone would have undone a job's rebalance for a week, since jobs plan by the spare's nodes.
- **Test.** `TestAMoveKeepsTheSpareForItsWeekButJobsGoByTheNewPlaces`.
- **What it missed.** An append's spare continues the old stripes of its base, and any other code there made it due at once. Another model tester showed that. Now only stripes that must go do: see `TestAnAppendKeepsItsSpareThoughItsBaseHadAnotherCode`.
- **And then.** A drain that narrowed the code still freed such a spare, once the new stripes were proven and whole, since its manifest lists the wide ones. Now the janitor cuts the spare from them at that moment.
  It gives up its parent, and keeps its own copies, their names and its date. Spares that continue each other are cut from the newest down, and none while a version continues it.
- **Cost of the cut.** A backup from between the append and its seal no longer finds the earlier rows under that spare, as before, and takes up the stripes from lost+found.
- **What else was weighed.** A new holding could link the copies to the new base, but the new stripes already name the old files, and a base that has been purged has no new holding. New pages under the old owner would race with the collector.
- **Test.** `TestAnAppendKeepsItsSpareThroughANarrowerCode`, and the rest of `cut_spare_test.go`.
