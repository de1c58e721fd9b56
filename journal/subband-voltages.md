# Voltages by sub-bands

"ns" is a sample on one core of a virtual Zen 5 machine that others were using. Repeats differed by 30%, so only
large differences below mean anything.

## The problem

[Exact blocks](exact-blocks.md) had to be longer than the sweep. Real pulsars across 400 MHz sweep 2^22 to 2^28 samples,
so those jobs fell to the transposes: 20 wire bytes a sample, three barriers, and 1.0 to 1.25 times FFTW-MPI's speed.

## What a prototype found

These figures are a prototype's, for 2^28 samples on 8 cores. It did only complex samples and powers of two, with no self-check.

| Seconds, by sweep | 2^20 | 2^22 | 2^25 | 2^27 | 2^28 |
|---|---|---|---|---|---|
| FFTW-MPI, stored | 4.4 | 4.4 | 4.4 | 4.4 | 4.4 |
| v0.2.0, stored | 3.1 | 2.6 | 4.5 | 3.2 | 3.4 |
| Split and joined by long transforms, in memory | 0.69 | 0.84 | 1.03 | 1.01 | 1.10 |
| By a polyphase bank, in memory | 0.36 | 0.35 | 0.40 | 0.40 | 0.42 |
| The same, at 256 bits | 0.52 | 0.50 | 0.44 | 0.54 | 0.53 |
| The bank, in a mock of the stored job | 1.05 | 1.06 | 1.20 | 1.47 | 1.71 |

At 2^25 it took 11.8 ns with a barrier that held every series, and 4.5 more with rings and a first pass for the edge. It
beat blocks down to a sweep of 2^10 (11 to 13 ns, against 16 to 19). Its roofline was 2.8 ns of arithmetic on an idle
core, 1.5 to 2 times that on a busy one, and 5 ns for 40 bytes of memory traffic; Go can't prefetch, so those nearly add.

## Decisions

**Filter in the join task.** Splits then keep unfiltered series, which all DMs share, and a block's overlap crosses the wire
with it: 9.4 to 11 bytes read and fetched for each sample, wherever they lie. Filtering in the split task would move a
tenth fewer, but keep a set for each DM. It was not built.

**Two ways to get the series.** A join task either fetches them, or splits for itself into a ring. The second needs no
packing or seals, but splits a sweep more than it joins. At a sweep of 2^20, with tasks of 2^22 samples, five layouts with
rings took 13.6 to 17.3 ns, and four that fetched took 17.1 to 18.5. The cost model picks, and the rest of the task is the same.

**Multipliers are made as they are used.** Tables would be 21 MB for each chirp at a sweep of 2^25, read once a block, and
took the prototype 3.7 ms each. Making them costs 0.8 ns. It also lets each task have its own fractional delay, which is what allows the next two.

**Any length.** The splits run over the input taken as periodic, for one period and a little more. A join reads each series in
whichever period its block begins, and the part of a frame left over goes into the multipliers. So nothing is added up
across periods, as the model did, and a sweep may be many times the signal. The edge series always takes chirp-z
transforms, even at smooth lengths: it is under 0.1 ns, and there is one path to test.

**Each result has its own grid of frames,** starting at its sample 0. Batches are then whole and aligned, and are joined
straight into the writer's memory. The grid, and the rounding of every series that is kept, depend only on the job.

**A narrow sliver, not a distributed edge filter.** The prototype's edge series was the bank's own series 0: 256 MB for 2^33
samples, and 2^34 samples for 2^42. The plan was to filter that by transposes, or by this method again. Instead, series 0 stays
with the others, and is filtered as two halves, at the two ends of the sweep, that leave out a much narrower sliver. Only those
two of some 320 blocks ring for long (36 samples of the edge series on each side), so the sliver can be thousands of times
narrower than a sub-band. At 2^33 the edge series has 2^15 samples, or 270 KB, for 5% more filtering. At 2^42 it still
fits a task of 256 MiB, as a test of the cut shows; no job of that length has run. Past 2^17 stored batches, the first
pass reads stretches of time in place of batches, so its samples may cross the wire.

**Real samples** have an edge at each end of their band. Decimating each apart took 6.1 ns, against 1.3 for complex samples.
Taken in pairs as complex samples they need one pass, and the edge task separates the two.

**The search prices the wire.** Without that, a request for many tasks at 2^33 and a sweep of 2^28 gave blocks of 1,536 frames, a
third of them overlap, and 13.2 fetched bytes a sample against 9.3.

## The self-check

| Stretch | Check |
|---|---|
| decimation | samples and their series at a random frequency, as before |
| the edge filter, and its interpolation | each transform checks itself; the whole is done twice, and must give the same bytes |
| a split, and its packing | a randomly weighted sum of the series equals one of the samples, with weights from the bank's definition in float64 |
| kept series, and edge series | a seal on every 256 frames, or 32 samples, with its place |
| a block's filter | the first frame and the energy of each end against the spectrum's, and one bin against scalar float64 |
| a join, and the memory in which filtered series wait | a randomly weighted sum of the samples equals one of the series |

The weights repeat in every batch, so the rounding errors of a periodic signal can add up, and the tolerance is
1e-5 of the norm times the root of the number of batches. A join's round of 128 batches is thus held to 1e-4 of its own
norm, which is 1e-5 of a result of 128 rounds. The tests change one number by a hundredth of the norm, lose or swap a series,
and use a wrong shape, with 40 seeds each; half the clean runs have a tone a million times the noise.

Not covered: the unpacking of fetched series after their seal is opened, the time that frames wait in a ring, and the
adding of one read's decimated samples to the last's. Tests against the reference hold those.

The first version's sums took 4 ns, because each 128 weights were a call with its own reduction across lanes. With the
loop over periods inside the kernel, and one allocation gone from unpacking, the job went from 23.4 to 16.5 ns.

## Measured

The largest error in 1,500 seeded random jobs, of which the tests run 90, was 7.7e-7, against a tolerance of 2e-6.

`BenchmarkJob` at a sweep of 2^25 on 4 cores took 16.5 ns: 1.3 to decimate, 4.6 to split and 10.6 to join. That is the
prototype's figure with rings, and includes checks and packing, which it lacked.

| Of that, by profile | ns |
|---|---|
| the bank's and the filter's arithmetic, with the multipliers | about 8 |
| seals, which include the first read of fetched series from memory | 2.1 |
| touching memory ahead of kernels | 2.0 |
| weighted sums | 1.9 |
| packing and unpacking | 1.1 |

In one later run, after the kernels had been tuned, a sweep of 2^25 took 12.6 ns, one of 2^28 (twice the signal) 16.1, a prime
length that wraps 11.9, and real samples 12.1. A run half a minute before took twice as long at the first three.

Whole jobs were timed by `chirpdb bench` on 4 nodes of 4 cores, in tmpfs, with checked results, while the machine's load
average was 100 to 270 on 32 cores. They are medians of five, in seconds, and each pair is one round.

| Job | Sub-bands | v0.2.0 |
|---|---|---|
| 2^28, sweep 2^20 | 1.51, 1.19 | 2.47, 1.68 |
| 2^28, sweep 2^22 | 3.11 | 1.48 |
| 2^28, sweep 2^25 | 2.20, 1.31 | 3.05, 1.49 |
| 2^28, sweep 2^27 | 1.33 | 1.36 |
| 2^28 + 3, sweep 2^25, trimmed | 0.85 | 1.48 |
| 4,096 channels of 2 x 8,192 | 0.26 | 0.44 |
| 2^16 | 0.021 | 0.016 |

These settle little. In a profile of the slow job at 2^22, the kernel's zeroing of new pages took 29 ns and the cipher 9,
and at 2^25 they took 17 and 7. The job of 2^16 spent 9 ms in planning, against 4.

## Wrong guesses

- That the edge filter had to be distributed.
- That a job could be timed before workers fetched parts of tiles. Each of a join's 700 parts brought its whole tile of
  15 MB, and four nodes took 110 GB.
