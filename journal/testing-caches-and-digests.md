# Testing the caches and digests

A model tester who wrote none of them looked for wrong answers in [digests](kept-edge-series.md), [overlaps](overlaps.md), [the same bits](same-bits.md) and [the wide cache](one-wide-cache.md). **It found none.**

## Found and fixed

- **A join's cache could not be filled ahead.** A join lists pieces at its own channels and times, and lists its holes. The fill took those for stored pieces, so each home fetched one, found that it failed its checksum, and gave up. That checksum is why no answer was wrong. The fill now takes the members' own pieces.
- **`TestAPackedRecordingIsCachedBeforeItsFirstJob` failed 7 times in 30.** It counted the upkeep's reads after its move, and a page of the manifest, as the fill's. It now lets the upkeep pass first, and passed 40 times in 40.

## Tried

| Trial | Outcome |
|---|---|
| 103 jobs on real processes: 8 nodes, and 4 of mixed widths. Real, complex and float samples, odd lengths, up to 16 channels, references outside the band, `--from`, `--band` and zaps, between amendments, appends, moves, and drops with a new ingest | all verified |
| Rot in 16 cached pieces, a whole restart, and a join with a hole; `verify` and `remake` of 0.4.0's voltages and filterbank | all verified |
| A name purged and ingested again, against numpy | 3.2e-7 |
| 36 padded jobs with twins, on virtual time: `--so-far`, `close --discard`, appends of odd lengths, `accept-loss`, and a node killed | all verified |
| 352 random cuts that leave their padding unsplit | all verified |
| 500 random draws of 2, 8, 16 and 32-bit samples in uneven boxes, with views and Faraday rotation | all that were accepted verified; 627 results had the same bits at both widths |
| 240,000 shared fetches with failures, cancellations and forgotten runs, under the race detector | right bytes, and nothing left |

Ingests were not tried for long enough to fill the digests' budget, nor on full disks. Sixteen by `scan` filled no cache at their close, as is meant on one machine, so many such fills at once are untried too.

A digest's name has its version's number, which is never used again even after a restore, and its files' names and checksums. A twin that skips its checks is committed only beside an equal one that made them. Both were judged by reading, too.

## Open, from reading only

- A fill behind jobs waits for all its homes. So one node that never rests keeps the ring from being recorded, and each minute's job leaves another order waiting, for an hour.
- A join's readers work out a piece's homes from its member's box, and the planner from the join's. With many members or late starts they can differ, and rows then cross the wire.
- A purge leaves cached rows for an hour and digests for a week, though no request can name them.

## The tests that changed

| Test | Verdict |
|---|---|
| `TestAPopularSignalGainsCachesAllOverTheCluster`, deleted | Its mechanism is gone. The replacement checks only the planner's estimate of bytes, so **nothing checks a popular signal's skew on hundreds of nodes.** Its check that caches lapse had no heir, and has one again. |
| `TestACacheIsFilledOnlyWhereThatPays` | It had stopped checking that the job reads the cache. It checks both again. |
| `TestTwentyJobsOnAPackedSignalCostLittleMoreThanOneMove` | As strict: the limit is the same, and the first job must include the move. |
| `TestSliversWaitTogetherForAHomeAndLeaveItTogether` | Stricter: 2 s, where it was 10. |
| `TestDigestsAreBoundedCheckedAndForgotten` | The same check, of the longer time. |
