# Exact blocks

[Sub-bands](subband-voltages.md) have replaced this method, and kept its first pass.

Times are from one shared, overloaded AMD EPYC machine, in nanoseconds an input sample on one core unless they
say otherwise.

## The problem

Transposes move 26 bytes a sample. Overlap-save moves almost none, but differs from the whole-length transform by
about 1e-3, because the chirp has a step at the band edge. Splitting that step off into a decimated series makes it
exact (see the package comment). The catch is that no block can finish until the whole series has been filtered, so
the job has two passes over the signal.

## Making the first pass cheap

The obvious first pass transforms each block and takes the bins near the edge. Then the second pass must either keep
the spectrum (8 bytes a sample, and tied to one node) or transform again. Neither was built. From the measured row
step, transforming again would cost about 3 with a sweep of 2^20, and the first pass would have to read halos from
other nodes.

Instead the first pass is a filter in time: a Kaiser-Bessel window eight series samples long, or 16 multiply-adds a
sample. It needn't be flat, because its gain is divided out when the series is transformed; it only has to keep
aliases under 1e-7. It is linear, so each stored box is filtered where it lies with no halo, and the pieces are added.
It measured 0.75 to 1.05, its own check included. On four local nodes at 2^28 the first two stages took 0.04 to 0.09 s
of a job of 1.3 to 2.1 s. A block task can then run anywhere: it needs its samples and a few kilobytes of the series.

## Choosing the cut

The block length, the decimation and the number of channels in a task pull against each other. A larger decimation
shortens the series, which one task handles while the rest wait, but each block's halo grows by 96 times it. Long
blocks waste less on halos, but fall out of cache and make fewer tasks. No simple rule covered 2^26 to 2^33, so the
program prices a few hundred cuts and takes the quickest. Whole streams, with no series, are one of the candidates.

Wire bytes for 8-bit input are counted from the stages, as if no block task found its samples on its own node:

| Samples | Sweep | Tasks asked | Block | Decimation | Block tasks | Wire bytes a sample |
|---|---|---|---|---|---|---|
| 2^26 | 2^20 | 32 | 3 x 2^20 | 2,048 | 35 | 11.2 |
| 2^26 | 2^14 | 256 | 2^18 | 1,024 | 469 | 11.7 |
| 2^30 | 2^20 | 32 | 2^23 | 4,096 | 155 | 10.4 |
| 2^30 | 2^20 | 256 | 2^22 | 4,096 | 393 | 11.1 |
| 2^30 | 2^20 | 2,048 | 3 x 2^20 | 4,096 | 636 | 11.7 |
| 2^33, 2 polarisations | 2^20 | 1,024 | 3 x 2^21 | 16,384 | 2,383 | 11.5 |

Four local nodes moved 8.1 to 9.5 at 2^28, since most blocks ran where their samples were.

Tasks are cut by the time of the input, not of the output. Every DM then uses the same blocks, and a channel's shift is
only an index. At first one edge task served all the DMs, to share its forward transform. That made the one serial step
grow with their number, so each DM now has its own ("Give each DM its own edge task"). The guess was that the search
would then pick smaller blocks for eight DMs. It picked the same ones.

## Accuracy

1,500 random jobs (length, DMs of 0 and either sign, sideband, channels, edges, detected outputs, and in half of them a tone of
30 standard deviations at or near the edge) were all within 4.4e-7 of the float64 whole-length reference. The tests keep 60 of them.
At 2^24, with decimations of 4,096 and 16,384 and a tone of 10,000 standard deviations on the edge, in either taper or
on an alias, the error was 2.0e-7 to 2.8e-7.

## The self-check

Tiles are sealed with their place in the job, each transform checks itself, and stored rows are hashed before and after.
The first pass compares one random frequency of its input and of its output. A strong tone can gather rounding at that
frequency, and a tolerance loose enough for that would miss a wholly wrong sample of the series. So the tolerance stays
tight, and up to four frequencies are tried: damage shows at all of them, and rounding at almost none.

Each block's product with its chirp is compared at one random bin with scalar float64, and must scale the energy by the
chirp's modulus. The two sums of squares were 2.5% of a profile of `BenchmarkJob`; whole timings on the shared machine were
too noisy to tell. A joined series is compared with its pieces at a random bin, again with up to four tries.

Not checked are the tapers, which are scalar products over the edge's few bins, and an error in the product that
keeps the energy and misses the bin.

## Cost

`BenchmarkJob`, at 2^26, without reads and stores. The block stage, over several runs:

| Job | Measured | Declared to the planner |
|---|---|---|
| sweep of 2^20 (1.6 samples transformed for each kept) | 10.4 to 14.4 | 10.3 |
| sweep of 2^14 | 5.6 to 9.5 | 7.1 |
| 512 whole streams | 4.1 to 5.1 | 3.9 |
| one filterbank | 6.4 to 10.1 | 7.2 |
| eight filterbanks | 40 to 72 | 42 |

Only the forward transform is shared, so eight DMs take about 0.7 of the arithmetic of eight jobs. With reads and a job's
fixed costs, on four local nodes, eight took 0.93 s and one took 0.23 s: half, with no margin.
