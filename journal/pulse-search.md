# Searching for pulses

## The problem

Apart from timing, nearly every programme that keeps voltages is search, list, cut out, and we could only cut out. 1,001 coherent trials of 1 GiB would have taken about 5,700 core-seconds.
A filterbank, an export and TransientX took 13, but a semi-coherent search of one 20-minute LOFAR beam would have written 15 TB and exported 1.8.
[The manual](../docs/search.md#definition) has the definition. Every figure here is from synthetic data.

## The prototype

A prototype searched one filterbank in memory, with AVX-512 kernels written by hand. These are processor seconds on one core of a busy machine, in three alternating runs.
TransientX has its quickest segment length, less its time for one DM. The roofline reads the power at 23 GB/s, and all else from the first cache at 156 GB/s.

| DMs × samples × channels | Prototype | TransientX | Roofline |
|---|---|---|---|
| 1,001 × 65,536 × 1,024 ("frb") | 0.30 0.31 0.54 | 1.44 1.46 1.50 | 0.15 |
| 250 × 262,144 × 256 at 135 MHz ("low") | 0.13 0.15 0.19 | 0.99 1.02 1.11 | 0.07 |
| 128 × 1,048,576 × 64 at 1 µs ("micro") | 0.17 0.21 0.22 | 1.72 1.75 1.98 | 0.09 |
| 2,562 × 32,768 × 4,096 | 1.01 1.13 1.14 | not run | 0.26 |

Of 166 bursts over S/N 10 that were added to power, it found all once, at a median 0.95 of the ideal. TransientX found 165 at 0.92, with 7 duplicates. It taught these things:

- **Two stages, and no tree**, which would round more often. Against the direct sum, pulses near 0, 1, 2 and 4 samples wide lose on average at most 9, 6, 2.3 and 0.7%, and at worst 30, 14, 6 and 1.7%.
- **Fine channels' samples are correlated and skewed.** Ignoring that turned 0 false pulses into 61, at 6 sigma and 1 µs.
- **Medians make a bad baseline.** They lie up to 0.2 deviations under the mean, and sums magnify that.
- **Integers after the levels** make the answer the same however it is cut, so tests can demand equality. Fused multiplications must be forbidden in delays and thresholds.
- It failed on interference. A 2% step in gain, or a 1% ripple, gave false pulses unless the mean over channels was subtracted, and impulses in half the band did even then.
  A giant pulse of 3,000 read 1,558, and a narrow-band one gave five rows. A burst half in a gap keeps half its S/N, and not 0.71.

## What the product does differently

| Change | Why |
|---|---|
| It wraps the filterbank's program, and turns its `Store` into tiles. | Views, zaps, weights and both kinds of channel then serve unchanged. The plan was to make levels inside detect tasks, but each channel has different times there, and recorded channels would have needed it all again. It costs a copy and a hash of the power. |
| Candidates are judged for interference, by default. | See below. |
| The last cell takes what is left over. | A short last cell was dead, so up to 1,023 samples went unsearched, and a shorter recording would silently have given nothing. |
| A block is sifted by batches of DMs, and L counts channels that have any level. | A task then needs only its own diagonal of the levels, and no table of live cells. |
| r includes what neighbouring channels share. | Their tapers overlap. Without it, wide pulses' S/N is 1.6% too high, by arithmetic. |
| `--zero-dm` rounds the mean at a different 64th in each channel. | Over 4,096 channels the mean's deviation is a quarter of a level, so a whole-number mean would mostly subtract nothing. |
| A pulse with a level over 255 explains all that it touches. | Smearing at another coherent DM lifts a giant out of saturation: one that read 115 gave a second row of 58. A rule by S/N over 50 came first, and missed one that read 47. |
| The last sift takes pulses in order of time. | One that held them all would grow with the signal. Dropping whatever any brighter survivor explains would be local, but a dropped sidelobe could then hide a real pulse. |
| The job's record does not count the pulses. | Everyone can read it, and the number of bursts in a private recording is its result. |
| The last row, if spare, holds a hash of the noise and the options. | All empty tables of one size had one public checksum. A random salt would break the rule that a task's twins store the same bytes, and hiding the checksum would need a check wherever it is shown. A table with no spare row has no salt. |
| A float64 of the table is three float32 streams. | Their sum is exact, and storage needed nothing new. The default table is 2.8 MiB, however empty. |

## Interference

Subtracting the mean by default was ruled out by reasoning: it weakens every wide pulse at a low DM, and leaves half-band impulses. Clipping levels would make the answer jump with rounding.
Letting hits at DM 0 compete in the sift would drop any burst that crosses an impulse, which with a sweep of seconds is most of them.
So a candidate is summed again, which the self-check did anyway, without what looks like interference.

- A rejected hit at first explained others up to `S sqrt(2n/(n+D))`. An impulse of 63 then hid a burst of about 27 that grazed it. The bound now knows the other's width too.
- The test of single channels missed a flickering band of 8 in 256, which gave three false pulses of S/N 7.1 to 7.7. Hence the test of a narrow band. One of 26 channels got through, until [the test was widened](search-noise-and-bands.md).
- The generator's mains, at 0.08 to 100 times the noise, gave no false pulse. From 10 times they hid bursts of S/N 22, by raising the cells' means and deviations. `--sk` brought those back.
- A 100 dB bandpass with gaps, unmarked zeros, a doubling of the voltages, a dead polarisation and 2-bit VDIF with 14% lost gave none either.
- It costs real pulses that are not measurably dispersed. That is the likely cause of one miss among the 819 below: S/N 46, 8 ms wide, narrow in band, with a sweep of 6 ms.

## What it finds

`bench/search/bursts.py` injects 200 bursts of S/N 7 to 50, and 1 to 128 samples wide, into 8-bit voltages. Its ideal is stricter than the prototype's, being matched to the unsampled profile.

| Seed | Found once, from S/N 10 | Their median S/N over ideal | Found, under 10 | False |
|---|---|---|---|---|
| 1 | 162 of 163 | 0.942 | 30 of 37 | 0 |
| 2 | 164 of 166 | 0.946 | 25 of 34 | 0 |
| 4 | 166 of 166 | 0.937 | 28 of 34 | 0 |
| 5 | 171 of 171 | 0.932 | 24 of 29 | 0 |
| 6 | 153 of 153 | 0.944 | 40 of 47 | 0 |

Seeds 1 and 2 ran before the rules for giants and narrow bands. Two of their three misses were a sample wide, at S/N 10.0 and 10.2. Bursts under two samples keep about 0.85 of the ideal.
Seed 3 was 110 s of pure noise, or 1.7 billion samples of series, and gave no pulse.

After the fixes of dropouts, steps and trains, `bench/search/bursts.py SEED 7` ran on the new seeds 57201 to 57203, with commits 7ae9a93a and f6c93604.
Each found 404 of 420 bursts: 350 of the 353 from S/N 10, missing the same three, and 54 of the 67 under it. Neither gave a false row in 231 s. The median S/N was 0.93 to 0.95 of the ideal in both.

## Other programs

PRESTO 6.5.0 and riptide read the exports of 12 s of a pulsar of 123.7 ms. `accelsearch` found 123.71(8) ms, riptide's `ffa_search` 123.695, and `prepfold` folded it. `single_pulse_search.py` drew our `.singlepulse`.
In the `.dat` it put the first two pulses at samples 1,743 and 3,676 with S/N 21.7 and 19.8, where the table has 1,743 and 3,675 with 21.0 and 19.3.

## Speed

The kernels come from the generator. The equality tests pass with AVX-512, AVX2 and plain Go, and with NEON under an emulator. `BenchmarkSearch` in `internal/dsp/pulse` times all that follows the filterbank:

| Seconds on one core | frb | low | micro | 4,096 channels |
|---|---|---|---|---|
| Target with AVX-512, or twice that with AVX2 | 0.4 | 0.2 | 0.25 | |
| AVX2, on a quiet machine | 0.56 0.59 0.72 | 0.26 0.27 0.30 | 0.34 0.35 0.35 | 2.1 2.1 2.6 |
| AVX-512, on a machine with a load of 90 | 0.34 0.34 0.50 0.51 | 0.17 0.21 0.24 0.25 | 0.22 0.24 0.26 0.28 | |
| The prototype, in turn with that | 0.31 0.41 0.41 0.42 | 0.13 0.19 0.19 0.20 | 0.18 0.23 0.23 0.23 | |

The prototype made all of a batch's rows first, which with coarse steps would take 590 MB. Here a group makes 16 at a time. The guess was that this number, and rows that share aligned tiles,
would decide the speed. From 4 to 64 rows the quiet machine gave 0.56 to 0.57 s for frb, and 2.3 to 2.0 for 4,096 channels. The busy one was too noisy to show any gain from aligning. Summing rows is still half of the time, and the whole is over twice the roofline.

| A whole search, over its filterbank (AVX2) | frb | low | micro |
|---|---|---|---|
| with nothing stored, on one core (`BenchmarkAgainstItsFilterbank`) | 1.06 1.06 1.06 | 1.06 1.13 1.14 | 1.10 1.21 1.24 |
| stored, on four nodes (`bench/search/cost.py`) | 0.83 0.93 0.94 | 0.81 0.83 0.84 | 0.75 0.82 0.88 |
| averaged 256 times further, there | 1.19 1.43 1.44 | 1.38 1.50 1.51 | 1.96 2.11 2.32 |

The last row is how the prototype had reckoned the filterbank. It hides that short averages are summed, weighed and divided by scalar code in `dsp/detect`, which at 1 µs costs more than the search does. That is the next thing to make faster.

Ten times the frb case, 10 GiB, took 9.7, 11.2 and 11.5 times the processor time, and 8.2 to 9.5 times as long. A node's peak rose from 600 MiB to 950-1,070, while the power that passed through it rose to 640 MiB.
The likely cause is that the short job has smaller tasks, to fill the cores. Killing one of four nodes at 60% cost 324 of 1,333 tasks, and gave the same times, DMs and widths.

## What planning an hour showed

Programs were built, but not run, for an hour of 400 MHz to DM 2,000 in 4,096 channels, with tasks of 256 MiB.

- A task for each batch fetched the 2 TB of levels 9.5 times over. Batches of one coherent DM now share a task, and fetch them 1.6 times.
- Fine channels took the cheapest layout and then shrank it to fit, which made it 2.5 times as dear as the next by the model. Layouts are now priced as they fit.
- Sections saved levels whenever that seemed affordable. In a real search of 2 GiB that put 5.8 GiB on the wire, against about 2. Such tiles are now `Transient`, and saved only if no cut can do without.

## A survey's rate

A search of noise takes 1.05 to 1.16 times the arithmetic of its filterbanks, or 1.22 to 1.25 with samples of 1 µs. Its own part takes 0.56 to 0.59 s for 1,001 trials of 65,536 samples in 1,024 channels.
Those are three runs of f219326c on one AVX2 core of an AMD EPYC, by `go test -run '^$' -bench 'Against|Search' ./internal/dsp/search ./internal/dsp/pulse`.

`cost.py survey` searches 4 GiB of 400 MHz at 15,385 DMs up to 2,000, in 4,096 channels of 82 µs, with six coherent DMs. It ran on four nodes of one AVX2 machine with 32 cores, in turn before and after layouts were priced as they fit:

| | Core-seconds | On the wire, GiB | A node's peak, GiB |
|---|---|---|---|
| Before | 468 424 603 | 19 22 24 | 5.9 6.0 6.5 |
| After | 202 198 305 | 4.5 4.1 6.4 | 3.9 3.8 3.8 |

That is 14 to 22 MB/s for each core. 40 TB a week is 66 MB/s, and so takes 3 to 5 cores, or 0.3 to 0.4% of 75 nodes of 16. The recording is hardly longer than its sweep.
