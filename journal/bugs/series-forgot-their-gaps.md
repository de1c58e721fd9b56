# A search's series forgot their gaps

- **Found** by a model tester who wrote none of the code (bug 238).
- **How it showed.** Half a second of lost data had weight 1, and the `.inf` said that there were no breaks.
- **Cause.** Only results with a transform inherited gaps.
- **Fix.** Each series has a gap wherever its whole track lies in the input's, and a `.dat` takes its own.
- **Cost.** None.
- **Left.** Dropouts and zapped times are not listed among them.
- **Tests.** `TestASeriesHasAGapWhereNoChannelHasData`.
