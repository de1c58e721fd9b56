# Gaps that overlapped were counted twice

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With a dead polarisation and a dropout in one batch, `info` and `gaps()` had 2,600 of 2,000 samples in gaps. Samples and weights were right.
- **Cause.** `MergeGaps` joins only gaps with the same streams or the same times, and nothing checked a batch for others that overlap.
- **Fix.** `signal.WithoutOverlaps` rewrites a batch's gaps as it arrives, only if they overlap. A resent batch also matches the form that earlier releases stored.
- **What is left.** Gaps that cross so often that they would become over 16,384 are kept as sent, and so are inherited ones and those stored already. Mending the count
  as it is read was rejected: inner pages store their sums, and crossing gaps can become the square of their number.
- **Cost.** A sweep over each batch's gaps: 0.5 s for 16,384 over 1,024 distinct streams, and 3 s for the worst that was tried.
- **Tests.** `TestGapsThatOverlapCountOnce`, `TestGapsWithoutOverlapsCoverEachSampleOnce`.

## A result's gaps

- **Found by.** A model tester, reading the fix above.
- **How it showed.** After `--zap-time` over a gap of dedispersed voltages, `info` had 1,100,928 of 767,199 samples in gaps. The weights had 592,000.
- **Cause.** A swept gap and a blanked time are different kinds, and neither can take the other's place. The tally added up their sizes.
- **Fix.** The tally counts the samples that gaps cover, by a sweep with a segment tree, which never lists the crossings. So the objection above was wrong. A page leaves out
  what its unfinished gaps cover, and its parent counts those. Inner pages that are stored already keep their sums.
- **Cost.** 73 ms for 65,536 gaps, about what merging them takes. Nothing for a signal with none.
- **Tests.** `TestSummariesCountASampleInSeveralGapsOnce`.

## The listing

- **How it showed.** `gaps()` listed both gaps whole, so its rows added up to 662,144 samples where `info` had 400,000.
- **Cause.** One list served two needs. Weights, copies and `verify` need a swept gap whole, since it lies elsewhere at other frequencies. A reader needs each sample once.
- **Fix.** `signal.Apart` cuts the gaps as they are listed, so nothing stored changes. SQL, Python's `gaps()`, Go's `Gaps` and `info` use it. `/v1/gaps` does so only with
  `apart=true`, because released clients make copies from its reply.
- **Old pages.** A long signal whose inner pages 73ec1df wrote had too high a count in `info`: 99,600 of 98,000, after 40 appends with 20 gaps each. A summary with gaps now ends with a flag.
  One without it is passed over for its leaves, so `info` of an old signal reads those that have gaps. `TestAnEarlierReleasesSummaryCountsASampleInSeveralGapsOnce` shows it.
- **What is left.** Beyond its first 100 gaps, `gap_count` counts them as stored.
  Python also lists swept gaps beyond the ends, which `info` doesn't count.
- **Cost.** One more sweep over the gaps for each listing. It is refused if cutting would add over a million gaps.
- **Tests.** `TestGapsApartHaveEachSampleOnce`, `TestSQL/gaps`, `test_the_listed_gaps_of_a_result_add_up`, `test_a_copy_keeps_a_swept_gap_that_the_listing_cuts`.

## The count

- **Found by.** Model testers, as leads.
- **How it showed.** With over 100 gaps, `gap_count` was 156 where 145 were listed, and a join's 287 for 252.
- **Fix.** If a join has gaps, or a version over 100, `info` counts the listing itself, up to about 1,000.
- **Cost.** Such an `info` reads the leaves that have gaps, and keeps the summaries' count if one is out of reach.
- **Left as it is.** A redistribution by stream cuts gaps at other places, so the listing itself may change in length, though it covers the same samples. One form for all would cut up gaps that now come back as they were sent.
- **Test.** `TestInfoCountsTheGapsThatAreListed`.
