# Filterbanks and profiles inside the job

## The problem

Voltages are 8 bytes a sample, stored twice, and most users want only their power. Detection has to happen in the task
that makes the voltages, for both methods: blocks hand over long runs, and the transposes hand over short runs at a
stride. Sums must not depend on retries.

## Decisions

**One unit, the cell.** A cell is one output sample of one group of input channels. A filterbank maps frames to cells
by division and a profile by phase; everything after that is shared. A task keeps only the cells that it touches, and
both ends of a tile work out which those are, so tiles carry no index. For contiguous runs a test holds the bytes
fetched to 1.1 times the output. A profile can't do so well: every task that spans a turn holds every bin, so the wire
carries up to tasks x profile. A task that spans part of a turn sends only those bins.

**Phase is fixed-point.** A period of 1 ms at 16 MHz in 1,000 bins puts every 16th sample exactly on an edge. With
floating-point phase, the bin would depend on where a task began, and one misplaced sample is far more than 4e-6 of a
bin. So a frame's phase is a 64-bit integer that depends only on its number, nudged by 2^-30 turn so that ties go the
way decimal arithmetic says. A polyco is taken as linear for 10 ms at a time, on a fixed grid; a test holds that to
3e-9 turn.

**Sums are float64 in a task, float32 on the wire, and float64 again in the last stage**, added in task order. Given
exact voltages, 60 random cases stay within 3e-7 of the reference. On a local cluster of 4 nodes with the block method,
five filterbanks and profiles were off by 4e-8 to 2.9e-7, beside 2.4e-7 for the voltages. The stated tolerance is 4e-6,
because squaring doubles a relative error.

**The self-check has four parts.** Seals cover tiles exactly. Parseval covers each task's transforms and sums. A sum with
a weight for each cell covers the last stage's adding. Hashes of the ends of every run telescope, and show that each
voltage was detected exactly once. Parseval and the weighted sum are coarse: they pass errors under 1e-5 of the total
power, and power moved between cells inside one task.

## Speed

`BenchmarkAccumulate`, AVX-512, two polarisations of 2^20 samples, in ns for each complex sample. The machine was shared
(load average 17), so both builds were run alternately, twice. Frames are transformed 16 at a time, one in each lane,
whatever cells they go to, so short strided runs fill the lanes too.

- **Scalar lanes** ("Detect filterbanks and folded profiles inside a job"): copy every frame to a staging buffer, and add
  up lanes one number at a time.
- **Vector lanes** ("Sum a spectrum's frames with vectors, and skip the copy of whole batches"): transpose back, and add
  whole frames.

| Channels, average | Products | Scalar lanes | Vector lanes |
|---|---|---|---|
| 4, 64 | 1 | 3.0, 3.0 | 3.6, 3.6 |
| 64, 64 | 1 | 1.8, 2.3 | 1.7, 2.1 |
| 64, 64 | 4 | 3.2, 2.9 | 2.1, 2.6 |
| 1,024, 16 | 1 | 2.2, 2.0 | 1.7, 1.8 |
| 1,024, 16 | 4 | 3.6, 3.3 | 2.9, 2.7 |
| 1,024, 1 | 1 | 5.6, 6.1 | 5.7, 5.2 |
| 1,024, 1 | 4 | 16.7, 17.4 | 14.8, 16.6 |
| 16,384, 16 | 1 | 4.4, 6.7 | 4.4, 4.7 |
| 128, folded | 1 | 2.1, 2.5 | 1.9, 1.9 |
| 128, folded | 4 | 4.5, 4.8 | 2.6, 2.9 |

Vector lanes were kept, though they lose at 4 channels. The gain was less than the profile suggested (lane sums 25%,
the copy 21%). With the copy gone, the first load took 37%: much of the copy's time had been the wait for 16 MB of
voltages to come from memory. The aim of 1.5 ns is missed with fine channels.

Without finer channels there is no transform. On a quieter machine that took 0.13 to 0.18 ns for total power and 0.8 ns
for four products, but 3.8 ns when a bin is only a sample or two long, since each bin then costs a division and a call.

## Which predictions a fold takes, exactly

- For `--par`, tempo2 fits segments of 20 minutes with 12 by 2 terms, once for each side of a leap second. A fit that is out by over 1/100 of a turn is refused.
- The phase may jump between blocks by 1e-4 turn if they are for two frequencies or for much the same time, and otherwise by 0.02.
- A `SOURCE` that states no position matches any one pulsar within 3° of the header's `RA` and `DEC`, if it has those.
- A signal with no `TELESCOPE` matches any one site but the barycentre. A polyco's frequency of 0 is infinite.

Voltages that are referred to each channel are dedispersed again, at their own DM, by a `filter` that makes other `--channels` of them, so that those too are referred to their own centres.
