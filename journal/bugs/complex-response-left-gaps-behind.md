# A complex response left its gaps behind

- **Found** by a model tester who wrote none of the code.
- **How it showed.** Voltages that were delayed by 1 ms kept their gap in place, so a later filterbank had 1 ms of zeros at weight 1.
- **Cause.** The refusal covered only one job that both filters and detects.
- **Fix.** Such voltages have `GAPS_MOVED` in their header, and no job detects them.
- **Cost.** That refuses a response with a slight delay too.
- **Left.** Their own weights, and SQL's means of them, still go by the listed gaps. Moving the gaps needs the response's delays, which a recipe does not read. Older voltages have no mark.
- **Tests.** `TestGapsAreNotWeighedThroughAComplexResponse`.
- **Expected to fail.** `TestWeightsFollowAGapThatAResponseDelays`, which checks the weights and runs no SQL.
