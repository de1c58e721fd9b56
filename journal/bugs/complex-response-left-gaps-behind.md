# A complex response left its gaps behind

- **Found** by a model tester who wrote none of the code.
- **How it showed.** Voltages that were delayed by 1 ms kept their gap in place, so a later filterbank had 1 ms of zeros at weight 1.
- **Cause.** The refusal covered only one job that both filters and detects.
- **Fix.** Such voltages have `GAPS_MOVED` in their header, and no job detects them. Nor are their weights read, so SQL and Python refuse what they would get wrong near a gap.
- **Cost.** That refuses a response with a slight delay too, and SQL's `samples()` of its result. The samples can still be read, exported and drawn.
- **Path not taken.** Moving the gaps needs the response's delays. A recipe does not read a response, which may have billions of bins, and a sample of them could miss a narrow passband. Older voltages have no mark.
- **What a tester found in the fix.** `verify` and `remake` took the new key for another description, and refused every such result. And a search refused marked voltages that had no gap at all.
- **Tests.** `TestGapsAreNotWeighedThroughAComplexResponse`, `TestAGapThatAResponseDelaysGivesNoWrongWeights`, and `test_moved_gaps.py`.
- **What a second tester found.** A cut-out could hold the moved zeros and no listed gap, and an append dropped the mark. So the mark alone refuses a detection after all, and an append or join compares it.
