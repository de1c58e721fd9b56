# A search's series forgot their gaps

- **Found** by a model tester who wrote none of the code (bug 238).
- **How it showed.** Half a second of lost data had weight 1, and the `.inf` said that there were no breaks.
- **Cause.** Only results with a transform inherited gaps.
- **Fix.** Each series has a gap wherever its whole track lies in the input's, and a `.dat` takes its own.
- **Cost.** None.
- **What a tester found in the fix.** Zapped times, and what a wide channel loses beside a gap or an end, were still zeros at weight 1. Only the samples show all the causes, so a run of 12 zeros in what a task stores is now a gap too (`test_series_gaps.py`). A shorter run is not, since one channel's noise is 0 in up to 6% of its samples.
- **Tests.** `TestASeriesHasAGapWhereNoChannelHasData`.
