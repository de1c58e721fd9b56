# What a search takes for noise, and for dispersion

## The problem

Sparks and giant pulses hid faint pulses, and zeros in floats were taken for noise. All have one cause: a cell's mean and deviation were those of all its samples.
Long interference in part of the band was listed, a wide pulse took several rows, and one that the start cuts got too low a DM. [The manual](../docs/search.md#definition) has the rules that came of this. All data are synthetic.

## Measuring again

A new stage, `mark`, measures disturbed channels again. It fetches power only if the first moments show a disturbance, so clean data pay only for a small task.

| Tried or weighed | Outcome |
|---|---|
| Measuring again in the level task | Not built. Each task would fetch three cells of power, which is 12 times its own with 4,096 channels. |
| Normalising the levels a second time | Not built. After a spark, noise is under one level, so rounding would be magnified. |
| Leaving every bright sample out of the measure | A train in half the band then lifted every wide boxcar: 6,144 rejections in 11 s, and no burst. What is searched and recurs must stay in the mean. |
| Blanking every sample that is evenly bright, and nothing else | With few channels noise left part of a spark unmarked, and it still hid a burst. A giant hid 6 of 35 neighbours. Worst, a burst of S/N 640 whose sweep was 1.2 widths lost its middle, and read DM 20 for 38. |
| Blanking only dropouts and trains, and not measuring rare peaks | Taken. All of 35 bursts of S/N 15 are found beside a spark, a dropout or a giant. |

Peaks fade out over a deviation, since a giant has thousands, and one that rounding moved across a sharp limit could fail `verify`. The other limits are sharp, and have far fewer values near them.

Amid zeros, rounding reaches only as far as a transform, so a cell of floats is compared with those within that reach. The reference's one transform reaches everywhere, so it also drops cells 90 dB under a channel's loudest.

It costs this. Giants now saturate, so three of them gave 8,265 rejections in place of 839. `verify` makes a disturbed filterbank three times. The second measure is scalar, and has not been timed.
A bright pulse with a short sweep still loses its middle if it shares a cell with a train.

## Dispersion within a band

A candidate must show dispersion in the band where it is brightest. That trades false rows for real bursts that are narrow and wide. Each row had 300 bursts of interference in each of 8, 26, 51, 85, 128 and 192 of 256 channels,
and 600 real ones like the narrow third of `bench/search/bursts.py`, from S/N 10. A band k times a 32nd must lose some share of its sum when its track is straightened, and more than noise would take.

| Rule | False rows | Real bursts missed |
|---|---|---|
| Before: only a 32nd | 259 | 8 |
| Up to an eighth, 1/2k, 2 deviations | 94 | 10 |
| Up to a quarter | 25 | 24 |
| Up to half | 0 | 29 |
| Up to half, 1/2k² | 0 | 19 |
| The same, with 1.5, 1 and 0.5 deviations | 3, 6, 10 | 17, 16, 12 |
| 1/2k² and 2 deviations, or a tilt of 3 (taken) | 0 | 14 |

The loss grows with the square of a small sweep, and the tilt in proportion to it.

## Wide pulses, and the start

A pulse near the widest boxcar slides along its own series to find its length, which needs no more levels. Two pulses of 2 and 2.5 times `--max-width` gave five rows, and now give two.
Boxcars start a sweep before the recording, so the true track exists and explains the others. Groups that lie wholly beyond either end are no longer summed, which pays for part of that.

## Levels as bytes

On 74 machines a search of 32 GiB to DM 2,000 took 11.1 and 16.6 s, where 8.1 and 7.5 were predicted. Its search stage took 6.4 and 11.5 s, and fetched 15.7 GB, which is nearly all of its levels, in 192 tasks.
Its arithmetic is under half a second a node by the model, so the tail is probably the network. A tile whose levels all fit a byte is now kept at half its size. Smaller tasks would fetch more, and were not tried.
On three local nodes that stage sent 3.5, 2.6 and 2.8 MiB, where it had sent 7.1, 4.1 and 4.1. It has not run on many machines since.

## Checked again

- Seeds 4 and 5 of `bursts.py`, run before only trains were blanked, gave what they had: 166 of 166 and 171 of 171, at medians of 0.937 and 0.932. 110 s of noise gave no pulse.
  With the final rules, 200 new bursts (seeds 11 to 15, two recordings each) gave 166 of 167, at medians of 0.923 to 0.946, with no false or repeated row. The miss was narrow in band, and wider than its whole sweep.
- One core with AVX-512, in processor seconds at a load of 180, took 0.41-0.53, 0.18-0.23 and 0.20-0.27 on the three shapes. In turn with that, the earlier rules took 0.36-0.56, 0.20-0.26 and 0.25-0.27.
- A node's peak memory is partly what it faults in beforehand, which is four times what it stores, up to 768 MiB a core. These are MiB, on one of three nodes with a core and a budget of 8 GiB each, from single runs:

| Recording, MiB | 32 | 320 | 960 | 3,200 |
|---|---|---|---|---|
| frb | 138 | 846 | 844 | 916 |
| micro | 145 | 848 | 845 | 887 |
| frb, with nothing faulted in | 136 | 277 | 515 | 771 |
| micro, likewise | 148 | 312 | 898 | 862 |

Tasks are still growing over these lengths, so that frb's own memory levels off is not shown.
