# Several pulsars in one pass, and whole turns

## The problem

Sixteen pulsars in one beam were sixteen jobs, and took three times DSPSR's processor time. Sub-integrations were cut only in seconds, so their edges drifted through the pulse.

## The design

A job already had a result for each DM. It now has one for each DM and pulsar, and marks those that repeat the voltages of the one before. `Recipe.Voltages` leaves the repeats out,
so the methods that make voltages did not change. Each result's record has only its own pulsar, so nor did `verify`, `remake` or the exports.

Sharing the detection is not enough, since adding a frame to a profile costs a good part of what making it does. So the frames are first turned into running sums, in float64.
A bin is then one subtraction, however many frames it has.

`BenchmarkPulsars`, one task on 2^25 samples, 16 pulsars of 2 to 7 ms in 128 channels and 1,024 bins. These are seconds, from single runs on a busy machine:

| Step | Fine channels, 1 product | 4 | Recorded channels, 1 | 4 |
|---|---|---|---|---|
| One pulsar | 0.4 | 0.4 | 0.6 to 1.0 | 0.7 to 1.4 |
| Running sums, by way of a list of each bin's cell and frames | 1.8 | 3.8 | 3.6 | 4.7 |
| One loop over consecutive bins, with no list | 1.5 | 3.1 | 1.1 | 1.3 |
| Longer blocks: the layout's price counts the sums that a block fetches from memory | 0.9 | 1.5 | | |

**That benchmark misled.** On a cluster, in 512 channels with 4 products, 16 pulsars took 27 to 34 core-seconds against DSPSR's 23. Their sums and tiles need 500 MB and a task had 256 MiB,
so the pulsars were split over several tasks, each of which detected the signal again. The planner now gives such tasks room, and the sums are float32 where a task adds to them seldom. Those two were not timed apart.

Core-seconds for 1 GiB of 400 MHz at DM 24, by `bench/recorders/run.py` on three nodes that shared three busy cores. DSPSR had one thread, FFTW's wisdom and `-Z simd`, and its start-up is left out.

| Channels × products | 1 pulsar | 16 | Ratio | DSPSR, 1 | DSPSR, 16 |
|---|---|---|---|---|---|
| 512 × 1 | 5.0 | 8.2 | 1.6 | its `-d 1` failed | |
| 512 × 4 | 4.6 | 12.8 | 2.8 | 6.5 to 8.3 | 21.5 to 22.9 |
| 64 × 1 | 5.9 | 7.7 | 1.3 | | |
| 64 × 4 | 5.8 | 8.3 | 1.4 | 13.5 to 14.6 | 23.8 to 28.4 |
| 128 recorded × 1 | 6.6 | 11.3 | 1.7 | | |
| 128 recorded × 4 | 5.8 | 10.7 | 1.8 | | |

Ours are means of two runs, made some minutes after DSPSR's three, whose `-x` was not searched for. The nodes had 12 GiB each. With little memory for each core, the detection is still repeated.

## A cluster's differing DMs

The proposal was that with `--dm`, each ephemeris's own DM should shift each channel's phase. But `--par F --dm X` already means a fold at X, and each result is to equal its own job's. So the
shift is left in the profile, where `pam -d` takes it out exactly.

## Whole turns

The edges are a table, made by counting the wraps of the same fixed-point phase that picks the bins. So no frame can be in the last bin of one turn and the next turn's sub-integration.
Finding each edge by bisection would need no table, but takes some forty evaluations of the phase, for every block of every channel. The table costs 8 bytes an edge on each node, which is why they are limited.

A profile's time axis is even, and a binary pulsar's turns are not. The axis takes the mean period, and `subints()` and the archive's epochs solve for each turn.

## Checks

`TestEachOfSeveralPulsarsGetsItsOwnJobsResult` holds every result, by both methods, to the reference of a job with that pulsar alone. NumPy folds a fast-changing period by `floor(phase / N)` in `python/tests/test_pulsars.py`.
`dspsr -s -K -A` put 112 pulses in bin 522 of 1,024, and so did `--turns 1` for 111. The other showed in bin 527, which looked like a bug. Its channels were right: two had less weight, and PSRCHIVE sums to the weighted centre frequency.
