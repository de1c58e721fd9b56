# Leaving out interference

## The problem

A carrier of twice the noise, and impulses of 50 times the noise for 30 µs in every 10 ms, took a simulated pulsar's signal-to-noise from 54 to 0.9. The remedy had to give one answer for every method
and plan, lower the weights, recover 80%, cost a clean recording under 3%, and add under a quarter to the job's time. [The manual](../docs/numerics.md#interference) has the definition.

## Deciding

**A stage of its own.** The task that adds up a frame's weight often never sees the input: a join has only series, and a transpose's last stage only stripes. So a first stage surveys the input and keeps its
marks as tiles, which recovery, sections and twins already handle. Its proofs carry the report. The price is a second read.

| Choice | Alternative, weighed by reasoning | Why |
|---|---|---|
| Two tests: block power, then kurtosis | DSPSR's, on kurtosis alone | Its cell of 128 spectra of 256 channels is 4 ms at 8 MHz, so mains impulses would take 40% or more. A block is 32 µs. |
| The spread of block powers is measured | The chi-squared law | One rule then serves real, 2-bit and oversampled samples, and a carrier's beat. |
| Kurtosis from 128 blocks of a cell | From all | An eighth of the transforms, or less. What is too brief to be sampled is an impulse. |
| Limits at 4 and 6 deviations of ln SK | 3 on each side | A false bin costs its tapers, and makes its whole cell go through the filter. Of 2^28 clean samples these limits took 0.003%. |
| Near a limit, work it out again in float64 | Ramp the gain softly; or store the marks for `verify` | A ramp magnifies rounding by the inverse of its width. Stored marks would leave the decisions unchecked, and a task that is run again on another processor could still differ. |

A test bisects an impulse, a tone and a burst down to their limits, and `verify` agrees at every step.

## Taking it out

Both ways were built, and both stay.

- **Filter** the input and blank it, inside each read. That serves every output. But the method then gets floats, and every sample of a notched cell is transformed twice more, at each read.
- **Drop frames** of fine channels. The input stays as it is. But an impulse then costs a channel its whole sweep and 17 frames, which at a high DM is everything, and voltages have no frames.

The default drops frames where that costs under 0.5 ms an impulse. The result's record states the choice, since one DM of a list could otherwise choose differently when it is made again.

Signal-to-noise of a pulse of 8% of the noise, in 2^23 complex samples of 8 MHz (twice as many real ones), with one seed. Each figure is good to about 8%, but a row shares its noise.

| Samples | Carrier | Impulses | Clean | Clean, `--sk` | Spoilt | Filter, 1 channel | Frames, 64 channels |
|---|---|---|---|---|---|---|---|
| 8-bit complex | 2 | 50 | 53.7 | 53.7 | 0.9 | 50.5 | 49.9 |
| 8-bit real | 2 | 50 | 54.4 | 54.4 | 0.9 | 53.6 | 51.2 |
| 2-bit complex | 1 | 50 | 48.7 | 48.7 | 6.2 | 37.2 | 37.7 |
| 2-bit real | 1 | 50 | 46.2 | 46.2 | 2.1 | 36.6 | 35.3 |
| 8-bit complex | 0.01 | 1 | 53.7 | 53.7 | 32.2 | 50.9 | 50.6 |
| float | 2 | 1e5 | 53.2 | 53.2 | 0.0 | 50.6 | 50.4 |

The 2-bit rows' 76 to 79% were partly chance: they come from 72 bins, and quantising changes a row's noise. With 2^26 values, and the noise from over 2,700 bins, the filter recovers 85% of complex samples' signal-to-noise and 91% of real ones'.
Frames recover 82 and 88%. With a carrier of 2, complex samples recover 78 and 74%.
The rest is lost in the digitiser, whose noise grows with the carrier. A numpy model of real samples with a perfect notch keeps 88% under a carrier of 1, and 76% under 2. Fixed levels would keep 94 and 91%, but flatten bright pulses.
The Fisher information allows 96 and 91%, to one who knows the carrier's phase at every sample.

Time, in seconds from submit to commit and of the nodes' processors. Three local nodes of two cores, on a disk, at a load average of 36 to 46. The input is 2^27 samples in two polarisations of 64 MHz, at DM 30.
Medians of alternating runs.

| Job | Runs | Without | `--sk`, clean | `--sk`, spoilt |
|---|---|---|---|---|
| Profile, 256 channels, frames | 11 | 0.79, 3.67 | 1.00, 4.10 | 1.11, 4.31 |
| The same, filter | 11 | | | 1.50, 6.57 |
| Filterbank, 256 channels, frames | 7 | 0.67, 2.96 | 0.99, 3.67 | 0.94, 3.94 |
| Profile, 1 channel, filter | 5 | 1.10, 4.54 | 1.61, 7.61 | 2.21, 10.69 |
| Voltages of 0.5 s, filter | 3 | 0.65, 2.95 | 0.86, 3.50 | 1.04, 4.61 |

So the quarter is met only by a fine profile's processor time. Its wall time is 27 to 41% longer, of which the survey's 0.21 s is most. That is 512 MiB read while the cores have little to do.
Letting each task wait only for its own part of the survey should overlap the two, but the scheduler finishes an earlier stage first: later runs, at load averages of 70 to 130, gave 25 to 45%. Reading several cells at once shortened the survey from 0.40 to 0.31 s and left the job as long, so it was not kept. The next step is to stream the survey into the stage after it.
With the filter, floats also make sub-bands take a separate split stage, and the input is filtered for that and for the edge series.

One kernel for all a cell's block powers, and selection in place of a sort, together took the survey from 1.2 to 0.6 ns a sample.

## A strong carrier

A carrier of C times the noise beats with the noise, which raises the limit of a block's power by `sqrt(1 + 2 C)`. It also beats with an impulse, so that some blocks with one fall under the limit. One that is missed spoils the kurtosis too.
So where the steady bins have over 4/5 of the power, every half block is transformed and the power outside them is tested. Whole blocks alone would not do, since the window hides their ends.

The share of the clean signal-to-noise that the filter recovers, from 2^26 values before and 2^25 after:

| Samples | Carrier | Impulses | Before | After |
|---|---|---|---|---|
| 8-bit complex | 20 | 10 | 98% | 98% |
| complex float | 100 | 5 | 29% | 98% |
| complex float | 1,000 | 50 | 11% | 98% |
| real float | 1,000 | 50 | 6% | 97% |
| complex float | 1e6 | 50 | 2% | 93% |

Such a cell's survey takes 5.5 to 9.8 ns a sample, against 0.7 to 1.3 before, in three alternating runs at a load average of 105. With no carrier, or one of 2, it took 0.5 to 1.3 ns, and 0.6 to 1.3 before.

## Filter first, then blank

Blanking first would leave a hole in the carrier, whose edges spread the carrier's whole power past the notch. Filtering first leaks only the notch's share of an impulse. That was argued, not built. A true gap
is such a hole, so the blocks around it go too.

## What went wrong

- **Strong impulses rang through the notch.** With no blocks blanked beside them, impulses of 1,000 left 36.9 of 53, and those of 1e5 nothing. Two blocks on each side gave 50.5 and 50.6. The margin is bounded in time, or narrow channels would lose most of theirs.
- **A cell of 1,024 blocks is 0.65 ms at 400 MHz,** so an impulse of 0.4 ms would be its median. Cells now grow with the rate.
- **I expected the filter to cost a third.** It costs 80 to 135%, which is why frames are dropped.
- **One impulse in a short recording** always lies at one phase, and was reported as the pulsar. The warning now needs eight events, or one in every other turn.

## Verifying many channels

`verify` asked for each stream by itself, and each request touched every stored piece. Fine channels copied whole columns of the transposed spectrum to get a few hundred bins. Streams are now read 64 MiB
at a time, and short ranges directly. In nanoseconds for each of 2^24 input samples, on six cores of a busy machine, from one run each:

| Result | Wall before | After | Client's processors before | After |
|---|---|---|---|---|
| Voltages, 1 channel | 181 | 62 | 334 | 244 |
| Voltages, 16,384 channels | 4,208 | 62 | 3,251 | 180 |
| Filterbank of those | 2,420 | 55 | 2,504 | 200 |
| Filterbank of 1 channel | 65 | 54 | 229 | 221 |
| 16,384 fine channels of that | 185 | 97 | 801 | 418 |

The first row's change is mostly the machine's load. Fine channels still cost twice as much, since they are made at two samples a frame through a window.
