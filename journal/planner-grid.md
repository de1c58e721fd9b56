# The planner against forced plans

**Problem.** The cost model had been scored only by its own simulator. On one machine its predictions were 2 to 4 times
too long, and evenly stored jobs sometimes left nodes out. On separate machines one slow disk in 16 cost blocks 25%.

Unless said otherwise, figures are from `bench/planner/run.sh`: 16 nodes pinned to two cores each of one 32-core virtual
machine (256-bit kernels) that ran nothing else, though its host was shared. Storage is tmpfs. A time is the mean of three
jobs, or of two in the 2^28 grid, from a single run. The same plan timed twice usually differs by up to 15%, and once by
49%, so a loss of that size proves little. Voltages were compared with a result that had passed the reference, and
profiles with one made by transposes. This grid has not been run on separate machines.

## What was wrong

| Finding | Change | Evidence |
|---|---|---|
| The planner computed second copies over loopback. Such jobs use few sockets, so their disk costs were learnt as the price of a socket (111 MB/s a core, against about 460), which kept them chosen. | Copies are sent on one machine. | Blocks at 2^28 beside hogs: 1.70 to 1.73 s computed on 16 nodes, 1.27 to 1.33 s sent on 14. |
| Reads were still at the assumed 1 GB/s after three jobs at 2^28, because a sample needed 100 ms of reading. The first stage was predicted twice too long. | 32 MiB also makes a sample, and assumed disks are faster. | Whole jobs, below. The stage was not measured again. |
| A program that had just ended, such as the benchmark's check, counted as a hog. | Rivals are capped by the present run queue. | A unit test. |
| A node with a busy processor still took second copies, so leaving it out looked better. | It takes none, and leaving out a few holders must gain 8%. | Of 100 noisy pictures of four nodes, 16 left one out; 10 after the first change, and 2 after both. |
| A second attempt waited for a wholly idle node, and a slow node took tasks to the end. | Very late tasks take any free slot, and a slow node gets fewer last tasks. | Simulated, below. |

The wrong guess was that the model misjudged slow nodes. In simulation the plans that left one out were as quick as
staying or quicker, so long as that node took second copies. The planned rewrite of the shares was dropped.

Simulated blocks on 16 nodes with the separate machines' rates, as time over quiet. The planner is not told. The
simulator reads from the slow disk without trying the other copy, which the real one does.

| Scheduler | 2^28, triple load | 2^28, disk at 50 MB/s | 2^30, triple load | 2^30, disk at 50 MB/s | 2^30, at 20 MB/s |
|---|---|---|---|---|---|
| before | 1.28 | 1.67 | 1.08 | 1.28 | 1.28 |
| any free slot, from an age of 30 ms | 1.26 | 1.82 | 1.09 | 1.30 | 1.30 |
| both changes, from 100 ms | 1.22 | 1.44 | 1.09 | 1.30 | 1.20 |
| both, from 50 ms (kept) | 1.22 | 1.36 | 1.09 | 1.29 | 1.18 |

So the 25% at 2^30 is reproduced, and is not cured. No real slow disk was tried after the change.

## The quiet grid

Paired and scattered signals are packed on three segments. Forced plans are given as their time over the choice's.

| Size | Signal | Job | Choice | s | Over best | Predicted / actual | Stay | Spread 16 | Spread 8 | Rebalance | Naive |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2^26 | even 8-bit | blocks | stay 16 | 0.350 | 1.00 | 0.86 | 1.00 | 1.01 | 1.21 | | 1.36 |
| 2^26 | even 8-bit | transpose | stay 16 | 0.438 | 1.06 | 1.11 | 0.97 | 0.96 | 1.22 | | 0.95 |
| 2^26 | even 8-bit | fold | stay 16 | 0.278 | 0.97 | 0.89 | 1.04 | 1.09 | 1.25 | | 1.03 |
| 2^26 | paired 8-bit | blocks | spread 16 | 0.375 | 0.99 | 1.14 | 1.32 | 1.15 | 1.28 | 1.01 | 2.39 |
| 2^26 | paired 8-bit | transpose | spread 16 | 0.467 | **1.13** | 1.01 | 1.33 | 0.89 | 1.22 | 1.01 | 2.30 |
| 2^26 | paired 8-bit | fold | rebalance 16 | 0.387 | **1.28** | **0.71** | 1.09 | 0.78 | 0.99 | 0.78 | 1.81 |
| 2^26 | scattered 8-bit | blocks | stay 15 | 0.333 | 1.02 | **1.28** | 0.98 | 1.08 | 1.34 | 1.14 | 2.39 |
| 2^26 | scattered 8-bit | transpose | stay 16 | 0.508 | **1.15** | 0.92 | 0.87 | 0.93 | 1.02 | 0.94 | 2.01 |
| 2^26 | scattered 8-bit | fold | stay 14 | 0.290 | 0.97 | 0.87 | 1.03 | 1.05 | 1.15 | 1.07 | 1.79 |
| 2^26 | even float32 | blocks | spread 8 | 0.485 | **1.14** | 0.95 | 0.89 | 0.88 | 1.02 | | 1.11 |
| 2^26 | even float32 | fold | stay 16 | 0.359 | 1.00 | 0.98 | 1.06 | 1.00 | 1.27 | | 1.02 |
| 2^26 | paired float32 | blocks | spread 10 | 0.515 | 1.03 | 1.23 | 1.17 | 0.97 | 1.13 | 1.07 | 2.15 |
| 2^26 | paired float32 | fold | rebalance 16 | 0.471 | **1.16** | 1.06 | 1.09 | 0.86 | 0.91 | 0.86 | 1.61 |
| 2^26 | scattered float32 | blocks | stay 16 | 0.452 | 1.07 | 1.05 | 0.99 | 0.94 | 1.14 | 1.12 | 2.14 |
| 2^26 | scattered float32 | fold | stay 16 | 0.375 | 0.99 | 0.88 | 1.04 | 1.02 | 1.04 | 1.01 | 2.08 |
| 2^28 | even 8-bit | blocks | stay 16 | 1.060 | 0.94 | 0.99 | 1.49 | 1.09 | 1.40 | | 1.06 |
| 2^28 | even 8-bit | fold | stay 16 | 0.658 | 0.94 | 0.85 | 1.11 | 1.06 | 1.26 | | 1.15 |
| 2^28 | paired 8-bit | blocks | spread 16 | 1.118 | 0.94 | 1.16 | 1.32 | 1.06 | 1.29 | 1.06 | 2.32 |
| 2^28 | paired 8-bit | fold | "stay 16" | 0.803 | 1.01 | 0.94 | 1.34 | 1.01 | 1.14 | 0.99 | 2.28 |

14 of 19 choices are within 10% of the best, and 17 predictions within 25%. Of the five losses:

- Two are to the same plan forced, and so are noise.
- Two are rebalances. The planner never moves a signal for its first job, so it pays for the move with at most two of the
  three jobs left to gain. Moving at once was as quick as spreading.
- One took 8 nodes for an even signal where 16 were quicker. The cause was not found.

Six nodes hold the last row's signal. A job that falls back to its holders between stages is renamed "stay" but keeps its
planned count of nodes, which is the likely meaning of "stay 16". A row is named by its first job, or by a rebalance.

## Hogs

Each hogged core has two rivals, each in its own session. Where the kernel shares by session that may leave a node a fifth
of its cores, not a third; the share was not measured. Node 0 is among the hogged, and holds a member of the catalog.
Even 8-bit signals at 2^28, in seconds and over quiet. The target is 1.15.

| Load | Blocks before | Blocks | Transposes |
|---|---|---|---|
| quiet | 1.18 | 1.03 | 1.43 |
| one node | | 1.15 (1.12) | 1.43 (1.00) |
| two nodes | 1.68 (1.42) | 1.30 (**1.27**) | 1.89 (**1.32**) |
| two nodes, from 0.4 s after planning | 1.69 (1.43) | 1.48 (**1.44**) | 2.22 (**1.55**) |

A paired float32 signal at 2^26, with load that changes just after planning. The target is 1.20 over the best.

| Load | Job | Choice | s | Over best | Stay | Spread 16 |
|---|---|---|---|---|---|---|
| moves onto the three first holders | blocks | spread 8 | 0.94 | 0.94 | 1.87 | 1.07 |
| | fold | rebalance 11 | 0.84 | 1.14 | 1.24 | 0.88 |
| starts on the ten nodes with no rows | blocks | spread 10 | 1.46 | 1.12 | 1.07 | 0.89 |
| | fold | rebalance 16 | 1.19 | 1.11 | 1.12 | 0.90 |

The second load was meant to make the move stop paying. Over loopback it still paid, so that case is not shown.

## Many users

`bench mixed` with 60 users, in seconds. The first run has jobs of 2^22 to 2^26 for 24 s, and the second of 2^22 and 2^24
for 18 s. The clients share the nodes' cores. No result was wrong.

| Load | Reads, p99 quiet and loaded | Ingest, likewise | Jobs a second, capacity and done | Refusals | Largest node, and its budget |
|---|---|---|---|---|---|
| 0.5 | 0.023, 0.133 (**5.8 times**) | 0.058, 0.259 (**4.5 times**) | 13.0, 6.8 | none | 539 MiB of 2 GiB |
| 3 | 0.023, 0.324 | 0.043, 0.826 | 22.8, **14.6** | 173: median **0.36**, p99 0.78 | 357 MiB of 512 |

Reads and ingest miss the target of 3 times. At triple load memory holds, but throughput falls to 64% and refusals are
slow. The suspect, which was not profiled, is that each submission reads every queued job's record and is planned
before the queue's length is checked.
