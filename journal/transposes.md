# The transposes

Times are from one AMD EPYC (AVX-512) machine of 32 cores that was shared and overloaded throughout, with load averages
of 20 to 230. The same binary took from 9.7 to 11.9 ns a sample.

## The problem

Long sweeps, stored responses and spectra need a whole-length transform of a signal that no node can hold. That is one
decomposition with many variations: any length, real input, several DMs, detected outputs, and from one stream to
thousands. Each variation had to come out of the same code, with an exact account of its bytes and memory for the planner.

## Decisions

**The column transforms belong to the exchange.** A step sends a panel of samples, and the next receives rows of the
half-done spectrum. Every job is then a short list of steps. Whole streams use the same steps with a matrix of one row,
whose exchange is a buffer in the task. They move 10 bytes a sample, not 22.

**A task's costs come from rehearsing it.** Each step declares its memory and tiles before it works. `Stages` and `Needs`
run those declarations with no memory behind them, for a few tasks of each stage. A test holds them to 2% of what tasks
use. Planning 2^33 samples in two polarisations, 7,000 tasks, takes 0.65 ms.

**Any other length is Bluestein's convolution**, twice for a filter. At first its kernel travelled as one more series, which made
74 bytes of tiles a sample for a filter, by arithmetic. But the transform of an endless chirp is another chirp. So the kernel is now defined by that
spectrum, tapered just beyond the frequencies that matter, and each task works out its own rows of it. The convolution must be 7 sqrt(L) longer. That
leaves 50 bytes for a filter, and 26 in place of 38 for a transform. CPU time fell less than hoped, since the formula's sweeps are
partly scalar: at 15 x 2^20 + 7 samples, side by side on one core, from 88 to 79 ns a sample for a filter, and from 37 to 36 for a transform.

**Results are stored whole, not streamed.** The inverse transforms go down columns, so no row of a panel is ready until all are. A stream
holds its whole piece anyway, so it would add a copy. Transposing spectra through a small buffer, a whole cache line at a time, was tried too: the rows stage of `fft` went from 4.5 to 5.0 ns and
that of `ifft` from 7.2 to 5.7, which is within the noise, and it was dropped.

**Real input sends half its rows.** The first version treated it as complex input of twice the length, which doubled the
first exchange. Rows k and R - k mirror each other, so one task now makes both. The CPU time for each real sample fell
from 13.0 to 11.0 ns in runs side by side. With a stored response, all rows are still sent.

**About 1,024 rows.** At 2^26 and 64 tasks, in ns a sample, each line run side by side:

| Rows | 64 | 256 | 512 | 1,024 | 2,048 | 4,096 |
|---|---|---|---|---|---|---|
| first kernels, load 40 | 11.3 | 10.1 | 11.1 | 10.8 | | 12.7 |
| later, load 83 | 12.3 | 12.0 | 11.6 | 13.1 | 12.2 | |
| later, load 227 | | 13.3 | 14.0 | 11.9 | 12.5 | |

The first two lines were taken in batches a few seconds apart. The guess was a clear best where both a row and a column
fit the level-2 cache. There is none that this machine could show: what short columns save, long rows lose.

## Accuracy

Relative L2 error against the float64 reference, for 8-bit noise in a 400 MHz band at 1400 MHz:

| Job | 2^26 | 67,108,859, a prime |
|---|---|---|
| `dedisperse`, DM 500, `wrap` | 3.4e-7 | 7.1e-7 |
| `fft` | 2.2e-7 | 4.5e-7 |
| `ifft` | 2.2e-7 | 4.5e-7 |
| `filter`, relative to the input times the largest response | 7.7e-8 | 1.6e-7 |

Trimmed, 2^28 samples at DM 500 gave 3.5e-7, and 77,777,777 samples 3.2e-7. Real samples, 2^27 of them, gave 3.4e-7
before the mirror was used. Some 3,200 random jobs of up to 400,000 samples, with tones and pulses, on 512-bit, 256-bit and
scalar kernels, raised no false alarm; the worst error was 1.04e-6. On 4 local nodes, three filterbanks and a profile were off
by 2.8e-7 to 4.1e-7. Nothing past 2^28 was run for this page; larger jobs were only planned.

## CPU time

`go test -bench Stages ./internal/dsp/method/transpose`, with the vector toolchain: one core, ns for each input sample, the
least of four runs, at load averages of 65 to 132. Seals and checks are included; reading, sending and storing are not.

| Job | gather | columns | rows | inverse | All |
|---|---|---|---|---|---|
| 2^26, 64 tasks | 0.3 | 2.1 | 5.4 | 1.9 | 9.7 |
| 2^28, 64 tasks | 0.3 | 2.4 | 6.2 | 2.6 | 11.5 |
| 2^28, 600 tasks | 0.3 | 2.7 | 7.3 | 2.3 | 12.7 |
| 75 x 2^20 | 0.3 | 2.3 | 6.9 | 2.5 | 11.9 |
| 2^27 real | 0.1 | 1.7 | 4.1 | 1.3 | 7.2 |
| 2^26, four DMs | 0.3 | 2.3 | 16.0 | 10.0 | 28.5 |
| 2^26, `fft` | 0.3 | 2.2 | 5.1 | | 7.6 |
| 2^26, `ifft` | 1.3 | | 6.1 | 2.3 | 9.7 |
| 1,024 whole streams of 2^16 | 0.2 | | 4.4 | | 4.6 |
| 2^24 - 3, `wrap` | | | | | 108 |

**The aim was 6 ns at 2^28, and it is missed.** The profile is flat. The row step is about 3 ns, the checks and seals 2.3,
packing and unpacking, which are also the trips to main memory, 2.5 to 3, and the column transforms and their twiddles
2. Two savings were seen and not built: twiddles from two tables, perhaps 0.5 ns, and a checksum inside the packing kernel
in place of the seals' own pass, 0.9. For scale, the job's 22 wire bytes cost about 29 CPU-ns on one machine.

Eight DMs to filterbanks of 2^26 samples took a median of 0.92 s on 4 local nodes (0.71 to 1.84), and one DM 0.27 s.

## What went wrong

- The first benchmark repeated its noise every 2^22 samples, and showed 30 ns in the row stage. Fifteen rows in 16 were
  exactly zero, and sums of squares fell back to float64 for fear of underflow. The benchmark was wrong, but a blanked
  channel would have paid the same, so the fallback now skips zeros.
