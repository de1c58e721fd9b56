# Overlapping trains gave false pulses

- **Found** by a model tester who wrote none of the code (bug 422), after [two](bright-pulsars-were-taken-for-trains.md) [attempts](trains-that-make-a-stair.md). Another broke the first form of this fix with trains whose spectra overlap.
- **How it showed.** Two trains in neighbouring sixteenths of the band, 1 ms apart, gave 84 rows of S/N up to 32. Three with Gaussian spectra gave rows of S/N 1,400.
- **Cause.** The test of stairs scored boxcars of the candidate's width, which is that of both impulses together. Such a boxcar hardly changes as it moves by one step. Times of arrival, which go as the width over the S/N, do.
- **Fix.** From definition 6 on, four rules replace that test. Whatever they reject is unseen.
  1. A candidate's times of arrival are cut into level runs, and into sloping ones. It is rejected if the level ones fit better, or, among known trains, not clearly worse (`pulse/arrivals.go`).
  2. So is the sum of its recurrences in the block, which is the comparison with other periods that the report proposed (`recurrences.go`).
  3. It is rejected if it sweeps by under two widths, where trains reach only one end of its band (`blends.go`). Overlapping spectra blend impulses into a true slope, so nothing can tell.
  4. It must pass the threshold without the samples beside blanks.
- **Cost.** The table has the pulses that are now unseen and not listed. Each candidate that passes the earlier tests takes one more direct sum of its block.
- **Tests.** `TestNarrowTrainsThatKeepInStepGiveNoRow`, which was expected to fail, `TestTrainsInStepGiveNoRowAndHideNoBurstInSilence`, `TestFaintTrainsInStepGiveNoRowWhereAFaintPulsarIsListed` and `TestTrainsWhoseSpectraOverlapGiveNoRow`.

Each trial is 100 synthetic filterbanks of 64 channels, on seeds that no rule was tuned on. Definition 6 also has [the later rounds](421-a-search-missed-bursts-in-silence.md). [The trial's code](../not-taken/trials-of-a-search.diff) is kept.

| Trial | False rows, definition 5 | 6 | Pulses | Listed, 5 | 6 |
|---|---|---|---|---|---|
| 2 to 4 trains in step, of S/N 30 to 300 | 1,030 | 77 | 100 | 54 | 74 |
| the same, of S/N 4 to 20 | 1,543 | 12 | 100 | 80 | 99 |
| 2 to 32 trains with their own periods (50 filterbanks) | 59 | 0 | 50 | 47 | 48 |
| 1 to 4 trains in any bands, and bursts that sweep by 2 to 30 widths | 4 | 3 | 800 | 777 | 753 |
| 1 to 7 sparks on a burst's track | 1 | 0 | 100 | 56 | 93 |
| pulsars: broad, narrow and faint | 0 | 0 | 5,742 | 5,068 | 5,068 |
| single bursts | 0 | 0 | 500 | 493 | 493 |
| bursts of three components that drift, three to a block | 0 | 0 | 500 | 500 | 487 |

Of the pulses that were neither listed nor unseen, 121 in all, none had a boxcar on its own track of over 1.01 times the threshold.

## What failed

These are on 60 other seeds.

| Variant | What happened |
|---|---|
| Each part's centroid within its own best boxcar | Noise gave some parts a narrow boxcar and a tiny error, and 49 of 1,169 pulses of pulsars were lost. All parts now share the median width. |
| The slope within the level runs, as the sign of a real burst | 31 of 300 drifting bursts were lost, since the runs had already been cut to hide it. Five gentler slopes are now tried as rivals, which lost 3. |
| A profile of one width on either side | It cut off long tails, by more as the track left them, so level impulses sloped. |
| Errors from the cell's deviation | Trains swell that, so the known test still gave 73 rows. The noise is now measured beside the track. |
| Recurrences only for candidates that do not slope | A faint stair has one arrival on each tread, and so does slope. On 100 seeds 211 false rows were left, against 44. |
| Any peak of the series as a recurrence | Unlike bursts were added up, and made steps. Their spectra must now agree. |

The job is not failed where a pulsar can't be told from trains, as the report proposed. A minute of such trains would then cost a night's search.

## Left

The 77 rows come from 6 filterbanks, at DMs that sweep by 3 to 12 samples. Their impulses follow one another by about a sample, and a real pulse that is briefer than a sample has just such steps. `TestTrainsThatAreASampleApartGiveNoRow` is expected to fail.
A faint stair that recurs only once or twice in its block has too little signal to show its steps. To add up recurrences across blocks would need levels that a task does not have.
