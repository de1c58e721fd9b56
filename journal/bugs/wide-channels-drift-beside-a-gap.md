# A filterbank with wide channels drifts beside a gap (open)

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Noise with a bandpass of ±20% and lost files, searched with `--channels 1`: the `.dat` had a 5 ms burst of S/N 42. With 64 channels it had 3.2.
- **Cause.** A value is the mean power of the part of its channel that was valid. While a swept gap takes the weak part, the mean rises. A weight is a share of the band, and not of its power.
- **Test.** `test_a_gap_that_sweeps_across_a_bandpass_leaves_the_level` is the expected failure.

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

## What would fix it

The true bandpass does, as the last row shows, and only the voltages have it. A job with gaps and a DM would measure each channel's bandpass in a pass of its own, and weigh
what is lost by its power. That changes stored values, so it needs a new definition, in every method and in `verify`'s reference. It was not built: it could not have been tested before the release.
