# A filterbank with wide channels drifts beside a gap

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Noise with a bandpass of ±20% and lost files, searched with `--channels 1`: the `.dat` had a 5 ms burst of S/N 42. With 64 channels it had 3.2.
- **Cause.** A value is the mean power of the part of its channel that was valid. While a swept gap takes the weak part, the mean rises. A weight is a share of the band, and not of its power.
- **Test.** `test_a_gap_that_sweeps_across_a_bandpass_leaves_the_level`, `TestABandpassDoesNotMoveTheLevelBesideAGap` and `TestAProfileOfManyTurnsKeepsAllItsBins`.

## What was tried

Five corrections for the export were built in numpy, and run on the values and weights of real jobs: 16 MHz at 1400 MHz, DM 300, one channel, steps of 16 µs,
and so a sweep of 14.5 ms. The bandpass sloped by ±20%, or rolled off with a ripple. The losses were one gap of 31 ms, one of 4 ms, or 25 of 2 ms.
Each case ran again with a real burst, 2 ms wide and of S/N 22, where the weight is about 0.8.

The first three columns give the highest S/N in noise, for the slope and the roll-off. Without gaps it is 4.7. The last gives the share of the burst that is kept, for the three losses.

| Correction | Long gap | Short gap | Many gaps | Burst kept |
|---|---|---|---|---|
| none | 32, 19 | 14, 15 | 14, 21 | all |
| take out the mean over 1/16 of the sweep, as plots do | 5.5, 5.6 | 4.7, 4.6 | 7.1, 18 | 11%, 11%, about half |
| fit the levels of 8 sub-bands to the whole series | 5.5, 5.6 | 4.7, 4.6 | 5.4, 5.1 | 78%, 38%, 96% |
| take out only what both edges of a lone gap show | 6.7, 5.5 | 14, 15 | 14, 21 | 96% or more |
| fill every value whose weight is under 1 | 4.7, 4.6 | 4.7, 4.6 | 4.4, 4.2 | none |
| use the true bandpass | 5.5, 5.7 | 4.7, 4.6 | 5.4, 4.8 | all |

None was kept.

- The local mean, the fit and the filling remove real bursts, and just as much with a flat bandpass, where today's answer is right. A fit of 32 sub-bands removed more.
- Pairing the edges is safe, but mends only a gap that is longer than the sweep and has no other near it. It would have passed the tester's script and left the bug.
- No correction from the filterbank alone can do both. While one short gap crosses a dip in the bandpass, the values rise just as they do for a burst, and the weights are the same.

## The fix

Definition 3 gives no value where the drift could show. The task that stores a filterbank or profile works out each value's imbalance from the gaps alone (`recipe/imbalance.go`), and clears those over the limit.
The mean's error is at most the imbalance times the bandpass's total variation, so the limit is set in units of the noise, and assumes nothing about the bandpass's shape.
The reference finds the same quantity by its own quadrature. It covers padded ends, blanks, profiles, and input channels that are added up, as well as the tester's case.

The other ways were weighed by reasoning, and not built.

| Way | Why not |
|---|---|
| Clear every value that a gap touches | One lost packet would cost a whole sweep, and 25 short gaps all of the series |
| Drop frames before they are added | A fold with a gap in every sweep would be empty, though many turns even the loss out |
| Raise the least weight | A stop band, a dead channel and a gap within one long sample lower the weight and cause no drift |
| Add up the parts' absolute differences | Evenly spread blanks score about ten times what they can move the mean by |
| Measure the bandpass in a pass of its own | It alone keeps a burst that lies on a ramp. It needs a new stage in every method, and makes weights depend on the samples. It is the next step if that loss matters |

- **Wrong guess.** The first build counted each part's loss as a share of the part and not of the channel, 16 times too much. The reference disagreed at once.
- **Cost.** A wide channel loses up to one sweep at each edge of a gap, with any real burst there, even if its bandpass is flat. More channels keep it. If one of several input channels that are added is lost for a long time,
  the filterbank has no values then, or if that is most of the time, none while it is there. A job without gaps, blanks or padding does no more work.
  In three alternating runs on 3 cores, 100 blanks in a fold of 2^24 samples to 16 channels took 0.22 to 0.25 s for 0.13 to 0.15, and 1,024 blanks in 1,024 channels made one took 1.5 to 1.7 s for 0.7 to 0.9.
  Five lighter cases had about the same medians, with single slow runs (1.9 s against 0.4 at worst).
- **What is left.** Drift under the limit: 3.2 deviations of one value for a slope of ±20%, and in proportion for a steeper one. Stop bands that come and go with `--sk` are not counted.

## A steeper bandpass

Searches with `--channels 1` ran on 16 MHz at DM 300, beside gaps of 2,000 to 400,000 samples. Slopes of 20% and 6 dB, and rolled-off edges, gave no row. A slope of 15 dB gave four, of S/N up to 7.9, beside gaps of 7,000, just under the limit.

Definition 4 halves the limit for filterbanks. Slopes of 15 and 25 dB then gave none. Gaps of 8 to 16 times the root of the sweep now cost a wide channel that sweep. The test is `TestAShortGapThatASteepBandpassWouldMakeABurstIsCleared`.
Stop bands that come and go are [weighed by the bandpass](stop-band-moves-a-wide-channel.md). To do that for gaps would put a survey before every job that has one.
