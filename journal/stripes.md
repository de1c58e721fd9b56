# Results in stripes, or contiguous

## The problem

The last stage of the transposes holds a panel of columns: short runs of time at a stride of one row. Storing that as it
is saves an exchange, but then any range longer than a row lies in every file of the result.

## Measured

A fourth exchange, `join`, gives each task one stretch of time. Both ways are in the commit "Build four-byte tiles and
contiguous results beside the defaults, to measure them". All figures are for 2^28 samples on 4 local nodes and tmpfs,
on a shared machine with a load average of 28 to 56 on 32 cores.

| | Stripes | Contiguous |
|---|---|---|
| wire bytes a sample | 18.6 | 24.6 |
| job, medians of three alternating rounds of five, s | 0.83, 0.79, 0.82 | 1.16, 1.13, 1.33 |
| `export` of 1,024 samples, median of five, s | 0.039 | 0.038 |
| 65,536 samples | 0.043 | 0.038 |
| 4,194,304 samples | 0.097 | 0.089 |
| all 2 GiB | 2.14 | 1.62 |

The exports include starting the command, about 0.035 s. They were timed before the client learnt to read along the
stripes ("Read a striped result along its stripes").

## Decision

Stripes. The fourth exchange adds a third to the wire bytes and about 0.35 s to every job. It gives back 0.5 s to a
reader who takes the whole result, and under 10 ms to one who takes a range. The figure that counts is submit to commit,
and most results are read in part or not at all. Reads from cold disks were not measured, and they will favour
contiguous results more: a range costs one small read for each stripe.

`join` stays for one case: a filterbank whose frames are wider than a stripe. With 2^26 samples in two polarisations,
1,024 channels moved 11.5 wire bytes a sample, and 65,536 channels, which need the join, 18.5. It carries float32, not
three-byte numbers.

## Making stripes cheap

- **Few rows.** A run is N / (rows x tasks) samples, so the matrix is not square. It has about 1,024 rows, or one for
  each task if that is more. Runs are 1,024 samples at 2^26 with 64 tasks, about 900 at 2^30 with 1,200, and 128 at
  2^36 with 16,000, where the memory for one row sets the limit.
- **Trimming is a shift in the chirp.** Each result is rotated to start at sample 0, at no cost. A stored stripe is then
  a prefix of the task's panel, with no copy. Frames also start where stripes do, whatever the DM, and without that
  nearly every filterbank would need the join.
- **Spectra have shorter runs.** `fft` stores the bins that a band of rows holds, so its runs are rows / tasks. It asks
  for more rows, up to a square matrix, to make them 16 bins.
