# The main job on one machine, beside FFTW-MPI

Later work, and its results, are in [cpu-per-sample.md](cpu-per-sample.md).

Two kinds of machine were used. The **busy** one is a 32-core Zen 5 virtual machine at a load average of 50 to 300, good
for profiles and for checking answers, and not for times. The **quiet** ones are fresh 32-core EPYC virtual machines that
ran nothing else. They were slower than the busy one at its best and differed from each other (one had only AVX2), so
only figures from the same machine are compared.

## The peer

`bench/fftwmpi` reads 8-bit samples, transforms with a scrambled spectrum and measured plans, and writes two synced
copies. It encrypts and checksums nothing, and both copies stay with the rank that made them. Run one after the other on
the busy machine at 2^28, the FFTW-MPI program that the targets were set against took 1.46 to 1.93 s after its first
repeat (1.35 s), and ours 1.36 to 1.53 s. Ours took 1.08 to 1.13 s at a calmer time.

## Results

One quiet AVX2 machine, commit 042140c and v0.1.0 in turn, three runs each of `bench/one-machine.sh`. Every timed job is
listed, in seconds, and commas part the runs. The peer's two sizes were planned at the same time on different cores, with
FFTW's limit of 40 s a plan, which may have cost it something.

| Case | ChirpDB | v0.1.0 | FFTW-MPI, stored | Ratio of medians | Target |
|---|---|---|---|---|---|
| `blocks`, 2^28 | 1.36 1.22 1.24, 1.07 1.04 1.14, 1.22 1.24 1.37 | 1.33 1.27 1.30, 1.21 1.13 1.07, 1.31 1.30 1.32 | 2.65 2.34 2.46, 2.50 2.52 2.72, 2.17 2.62 2.26 | 2.04 | 2: met with no margin |
| `transpose`, 2^28 | 1.88 1.78 1.82, 1.38 1.41 1.45, 1.66 1.69 1.71 | 1.71 1.58 1.58, 1.65 1.56 1.68, 1.62 1.70 1.90 | the same | 1.48 | 1: met |
| `blocks`, 2^30 | 4.75 4.95 4.76 | | 8.46 9.35 8.56 | 1.80 | 2: missed |
| `transpose`, 2^30 | 6.52 6.95 7.10 | | the same | 1.23 | 1: met |
| `hog auto peer`, 2^28 | 1.70 1.66 1.70 | | 7.02 6.23 5.19 | 3.67 | 4: missed |

Run by run, the first ratio is 1.99, 2.35 and 1.82. Neither method differs from v0.1.0 by more than the noise: the machine
drifted more between runs than the commits differ. So the loss below is gone, and no gain is shown.

The planner predicted these jobs 1.4 to 2.1 times too long. It was closer for the untimed first job of each run (0.86 to
1.24 times), so what it learns from a job makes it worse here. The cause was not looked for.

## Earlier, with a bad plan

Another quiet AVX2 machine, commit 8656b1b, `bench/one-machine.sh CASE...` with `LOG2` and `UNDER` set as the row says. Every
timed job is listed, in seconds; each run began with one untimed job. The peer's two sizes were planned at the same time,
on different cores, which may have cost it something.

| Case | ChirpDB | FFTW-MPI, stored | Ratio of medians | Target |
|---|---|---|---|---|
| `blocks`, 2^28 (bad plan) | 1.63 1.77, 1.40 1.39, 1.69 1.97 | 2.16 2.39, 2.49 2.10, 2.64 2.08 | 1.4 | 2: missed |
| `transpose`, 2^28 | 1.62 1.72, 1.63 1.48, 1.59 1.61 | the same | 1.4 | 1: met |
| `blocks`, 2^30 (bad plan) | 6.25 5.95 5.99 | 10.89 8.59 9.48 | 1.6 | 2: missed |
| `transpose`, 2^30 | 6.04 6.45 | the same | 1.5 | 1: met |
| `hog auto peer`, 2^28 | 1.59 1.46 1.45 | 5.11 5.19 5.69 | 3.6 | 4: missed |
| `blocks`, 2^28, real disk | 1.75 4.21 | 3.60 3.46 | 1.2 | |
| `transpose`, 2^28, real disk | 2.40 2.68 | the same | 1.4 | |
| `channels`: 1,024 x 2 streams, 2^28 in all (bad plan) | 1.04 0.93 0.94 | | | one stream's time: met |
| v0.1.0, `blocks`, 2^28, alternating with the first rows | 1.40 1.44, 1.19 1.23, 1.24 1.23 | | | |
| v0.1.0, `transpose`, likewise | 2.00 2.14, 1.65 1.71, 1.78 1.66 | | | |

The bad plan: at that commit the planner computed the second copy, which on one machine is slower than v0.1.0.
Of these rows, `channels` and the real disk have not been timed again. On two other quiet machines, with the copy sent, blocks at 2^28 took 1.11 to 1.43 s
against the peer's 1.78 to 1.89 s on the first (about 1.45 times), and the smaller chunks then saved a tenth on the second.

Eight DMs to filterbanks (`chirpdb dedisperse s --dm ... --output filterbank --channels 1024 --average 64`, 2^28, DMs 2.08
to 2.31) took 3.23, 3.76 and 3.46 s, and one DM 0.81, 0.89 and 0.87 s. That is 0.50 of eight jobs: on the target of a half, with no
margin. These results had only the self-check; the same job at 2^26 matched the reference to 2.6e-7.

With Linux's automatic grouping of sessions on, as it was on the busy machine, `hog` would give each MPI rank two thirds
of its core. That probably explains an earlier run in which the peer slowed only from 1.8 to 2.4 s. It was off for the table.

## The row step with AVX2

`bench/rowstep/run.sh` twice on a quiet AVX2 machine, commit 08d7cc3, in nanoseconds a sample. FFTW's plans were measured
beforehand, all sizes at once and partly beside the jobs of the next section, which may have cost it something.

| Length | Ours | FFTW | MKL |
|---|---|---|---|
| 2^12 | 8.6, 8.6 | 3.1, 2.6 | 3.8, 3.8 |
| 2^13 | 8.1, 8.2 | 4.0, 3.9 | 4.8, 4.2 |
| 2^14 | 12.0, 8.5 | 6.6, 4.5 | 6.6, 4.5 |
| 2^15 | 11.5, 8.5 | 7.0, 5.8 | 6.3, 5.3 |
| 2^16 | 12.4, 8.8 | 8.5, 7.0 | 9.0, 5.9 |
| 2^17 | 11.7, 9.1 | 8.7, 8.0 | 8.4, 6.8 |
| 2^18 | 16.0, 9.2 | 11.9, 9.2 | 9.0, 7.9 |
| 2^19 | 10.0, 9.6 | 17.3, 16.8 | 8.3, 8.5 |
| 2^20 | 11.9, 10.9 | 23.0, 20.0 | 11.5, 9.1 |
| 2^21 | 11.6, 11.3 | 22.7, 22.2 | 11.9, 11.6 |
| 2^22 | 11.7, 11.6 | 24.1, 26.8 | 12.3, 12.8 |
| 2^23 | 11.8, 12.2 | 23.8, 23.9 | 13.5, 14.5 |

From 2^20 up that is 1.8 to 2.3 times FFTW and 0.8 to 1.2 times MKL, so the marks of three and two are **missed** with
AVX2. They have been met only with AVX-512, on the busy machine. Ours already takes over 8 when the row fits the cache,
so the cost is probably in the instructions and not in memory. It was not profiled there.

## Past 2^32 samples

No job that long had been run. On that machine, `chirpdb bench --samples 4500000000 --warmups 0 --repeats 1 --method M`
ran on 4 nodes pinned within 20 cores, with budgets of 20 GiB. Input and result take 90 GB and the disk had 84, so node
0's directory was a link into tmpfs. Both passed at the first try, checked in patches, with no task redone.

| Method | Seconds (predicted) | Stages | Error | Peak MiB a node |
|---|---|---|---|---|
| `transpose` | 74.0 (43.4) | gather 1.9, columns 3.9, rows 11.1, inverse 57.2 | 3.7e-7 | 18,000-19,070 |
| `blocks` | 57.8 (38.0) | decimate 2.1, edge 0.1, blocks 55.6 | 2.6e-7 | 2,910-3,090 |

In both, the stage that stores the result takes 56 or 57 s, which is about 54 GB at 1 GB/s: most likely the one disk's
speed. The budget was chosen to hold the tiles, so spilling at this size is untried. So is comparing every sample.

## Where the time goes

The cores are about 97% busy while the blocks run, three quarters of that in user code, so scheduling is not the limit.
The profile is flat. On the busy machine, blocks at 2^28:

| Part | Share of the nodes' CPU |
|---|---|
| The block transforms, with their checks | 30% |
| Writing two copies to tmpfs, mostly finding pages; the peer pays this too | 22% |
| Sending the second copy and receiving it, with TLS (AES itself is 9%) | 25% |
| Hashes of the result | 4% |
| Decimation, reads, freeing the last result, the runtime | the rest |

A quarter goes on something that the peer doesn't do at all: a second copy on another node, encrypted.

## What was tried

Blocks at 2^28 on a quiet AVX2 machine, three jobs each, in this order. Each variant was an edit of one line.

| Variant | Median, range (s) | Outcome |
|---|---|---|
| As it was, first and last | 1.58, 1.51-1.59; 1.56, 1.50-1.61 | |
| Blocks forced to 2^22 | 1.59, 1.48-1.74 | No change |
| Blocks forced to 2^23: less halo, fewer tasks | 1.47, 1.40-1.62 | Inside the noise |
| File chunks of 256 KiB, not 1 MiB | 1.40, 1.39-1.42 | **Kept**, on tmpfs only: devices want large requests |
| That, without the two hashes around a store | 1.36, 1.35-1.36 | Rejected: 3% is not worth a flipped bit going unseen |
| Both, and clearing lines before writing them, to spare the reads | 1.42, 1.39-1.44 | Worse |

- **Computing the second copy** removes the TLS, and loses on one machine: 1.55 to 1.62 s against 1.19 to 1.43 s.
- **Butterflies on AVX2 types**, as there were for AVX-512: the best of 150 at 2^16 fell from 5.09 to 4.69 ns a sample on
  the busy machine, and the medians were too noisy to tell. Kept. Radix 4 only, for the 16 registers, gave 4.68. Dropped.
- **Inverting in place for several DMs.** Each DM's inverse wrote a whole spectrum and read it back. Leaving out page
  faults, two jobs of eight DMs went from 49.6 to 46.3 CPU-seconds in one noisy comparison. Kept. Only the reads and the
  forward transform can be shared, and in one DM's job those are about half of the CPU, so eight cost 0.58 of eight jobs' CPU.

Wrong guesses: that the copies in `net/http` and `crypto/tls` mattered (none is over 1.5%); and that a quiet machine's first
figures could be trusted. Memory that a virtual machine has never touched is slow: the same job took 2.0 to 3.4 s on a
fresh one. Later runs first filled and freed most of `/dev/shm`, for both sides.

## Memory

`chirpdb bench --pin --under /dev/shm --samples 1000000007 --sweep 28 --memory 1073741824 --verify` peaked at 2,040 to
2,120 MiB a node. A spilled set of tiles kept its buffer while it had readers, readers of the file counted, and a stage's
tasks overlap, so it was never without one. They are now counted apart. Peaks (VmHWM), on the busy machine:

| Job, with a budget of 1,024 MiB a node | Peak MiB | Seconds | Error, every sample compared |
|---|---|---|---|
| 1,000,000,007 samples at DM 532 | 1,450-1,570 (1,280-1,390 with 975 tasks, not 3,311) | 7.1 | 4.1e-7 |
| 2^30 at DM 532 | 1,440-1,560 | 6.8 | 4.0e-7 |
| 2^30, blocks, sweep of 2^20 | 590-620 | 4.3 | 2.6e-7 |

Tiles served from a spill file also went through buffers outside the budget. Streaming them took the first row to 1,260
to 1,310 MiB (that run was checked in patches only). So a node that spills still holds about 1.3 times its budget. The
likely causes, not measured apart: the process itself, sets that a running task read before they were spilled, and gaps in the pool.

## 75 nodes

`chirpdb bench --under /dev/shm --nodes 75 --log2 28 --repeats 2 --verify`, with 300 segments on the busy machine: blocks
1.05 and 1.35 s (error 2.6e-7); with `--method transpose`, 0.87 and 2.26 s (3.5e-7). No task was redone.
