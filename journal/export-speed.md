# Exports, and the other paths that nobody had tuned

"ns" is a sample's wall time, times the cores. Unless it says otherwise, a figure is from four nodes and their client on four virtual Zen 5 cores and tmpfs, beside other work.

## The problem

Exporting 2^27 voltages took 55 ns on eight cores, over half of it idle. A profile showed one thread in `pwrite` for 0.75 s. A file takes one write at a time, and on tmpfs that write takes its pages one by one.

## What was tried

Writing 1 GiB from four threads, with no cluster, in ms. Each figure is one run, with its processor time in brackets.

| Way | tmpfs | ext4 |
|---|---|---|
| Plain writes | 583 (633), 520 (553), 597 (648) | 901 (879), 1,408 (973), 430 (462) |
| `fallocate` first | 569 (595), 549 (574), 513 (541) | **280 (243), 849 (854), 370 (337)** |
| Each thread makes huge pages first | **965 (2,746), 325 (427), 268 (432)** | |
| Direct writes | 467 (610), 523 (693), 545 (710) | 1,176 (63), 762 (79), 264 (59) |

Segments already did the two in bold, so that code became `disk.Reserve`, and each of an export's workers reserves its own box. It now makes its first small page by `fallocate`, since writing a zero could
destroy a neighbour's byte. Direct writes were not taken: a user's next step is to read the file.

| Whole exports, on four cores | Seconds |
|---|---|
| Before | 1.40, 1.48 |
| One goroutine that only writes, with boxes of 2 to 64 MiB (`not-taken/export-write-queue.diff`) | 1.27 to 2.08 |
| Reserving, with boxes of 16 MiB | 1.11 (0.91 to 1.81) |
| **32 MiB** | 0.93 (0.79 to 1.80) |
| 64 MiB | 0.98 (0.87 to 1.57) |

All but the first also weave two polarisations in one pass, which saves 0.8 ns. The slowest runs probably met huge pages that the virtual machine had given back to its host.
A wrong guess was that the workers' reading and writing in step left the cores idle.

## Whole paths

`bench/python/paths.py`, on release 0.3.0 and on commit 70aa38d2 in turn, three times, with two timed runs each. That commit also has other changes, to the transport and the tasks. Every result was checked.

| ns | 0.3.0 | 70aa38d2 | Times faster |
|---|---|---|---|
| Export to `.npy` | 42 41, 41 43, 40 36 | 26 29, 36 31, 29 28 | 1.4 |
| Python's ingest of complex64 | 91 48, 68 69, 86 51 | 41 39, 42 52, 41 42 | 1.7 by medians, and 1.2 by the best runs |
| A fold of one channel | 18 19, 20 24, 20 21 | 18 20, 19 23, 34 21 | 1.0 |

On eight quiet cores, reserving and the smaller boxes alone took an export from 56 (50 to 60) to 39 (35 to 42).
The fold had taken 14 to 17 against 23 to 24, in one round at commit 6ffbbe11. Why it lost that is not known. In a profile, a tenth of the cores went to the new nodes' warming of their pages, and a seventh was idle.

With `--bits 8`, `bench --log2 27 --edges wrap` on a real disk had medians of 0.82, 0.95 and 0.93 s, against 1.66, 1.74 and 1.78 for release 0.3.0's default.

The six folds of `bench/dspsr/run.py` at commit 6ffbbe11 led DSPSR by 1.67, 2.11, 3.07, 2.31, 2.62 and 3.11, a mean of 2.43. In turn with them, release 0.3.0 had 1.52, 1.81, 2.47, 1.91, 2.14 and 2.77, or 2.06.

A run of all these on eight cores is no evidence either way: its host was contended, and each build varied by up to three times.

## Python's ingest was left as it is

The client's own part is a SHA-256 of the array (5 to 6 ns), a test for NaN (0.7), weaving (0.8) and its cipher (0.7). The hash must stay the same, or an array could not restore
the rows that an earlier release stored from it. Nothing else in Python's library is much quicker: CRC-32 takes 3 ns. Twice as many batches in flight gave 1.06 s at best against 1.16, within the noise.
