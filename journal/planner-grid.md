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

## The second grid

Three of the first grid's five losses were noise, or could not be told from it: plans timed one after another differed by 20%.
They now take turns, job by job. load-picture.md has the changes to the planner. The machine is of the same kind as before, each
time is the mean of four jobs at 2^26, and forced plans are again given over the choice.

| Signal | Job | Choice | s | Over best | Predicted / actual | Stay | Spread 16 | Spread 8 | Rebalance |
|---|---|---|---|---|---|---|---|---|---|
| even 8-bit | blocks | stay 16 | 0.343 | **1.19** | 1.01 | 1.00 | 0.84 | 1.10 | |
| even 8-bit | transpose | stay 16 | 0.419 | 1.07 | 0.77 | 0.93 | 0.96 | 1.13 | |
| even 8-bit | fold | stay 16 | 0.223 | 1.07 | 0.93 | 0.93 | 0.94 | 1.10 | |
| paired 8-bit | blocks | spread 10 | 0.318 | 0.91 | 1.19 | 1.39 | 1.10 | 1.63 | 1.12 |
| paired 8-bit | transpose | spread 16 | 0.485 | 1.09 | **0.70** | 1.14 | 0.92 | 0.97 | 0.92 |
| paired 8-bit | fold | spread 16 | 0.268 | 1.08 | 0.87 | 1.19 | 0.95 | 1.14 | 0.92 |
| scattered 8-bit | blocks | stay 16 | 0.299 | 1.04 | 1.10 | 0.97 | 0.96 | 1.28 | 0.97 |
| scattered 8-bit | transpose | stay 16 | 0.389 | 1.08 | 0.85 | 1.04 | 0.93 | 1.09 | 0.99 |
| scattered 8-bit | fold | stay 16 | 0.218 | 1.02 | 0.89 | 1.05 | 0.98 | 1.13 | 1.02 |
| even float32 | blocks | stay 16 | 0.415 | 1.10 | 1.02 | 0.91 | 0.92 | 1.04 | |
| even float32 | transpose | stay 16 | 0.451 | 1.00 | 0.85 | 1.05 | 1.00 | 1.21 | |
| even float32 | fold | stay 16 | 0.288 | 1.00 | 1.06 | 1.04 | 1.00 | 1.13 | |
| paired float32 | blocks | spread 10 | 0.443 | 1.01 | 1.13 | 1.10 | 1.04 | 1.02 | 0.99 |
| paired float32 | transpose | spread 16 | 0.507 | 1.02 | 0.85 | 1.11 | 0.98 | 1.06 | 0.99 |
| paired float32 | fold | rebalance 16 | 0.381 | **1.13** | 1.04 | 1.00 | 0.90 | 0.98 | 0.89 |
| scattered float32 | blocks | stay 16 | 0.385 | 0.98 | 1.17 | 1.02 | 1.02 | 1.16 | 1.09 |
| scattered float32 | transpose | stay 16 | 0.454 | 0.95 | 0.95 | 1.10 | 1.05 | 1.19 | 1.18 |
| scattered float32 | fold | stay 16 | 0.299 | 1.09 | 0.99 | 1.00 | 0.92 | 1.12 | 1.05 |

16 of 18 are within 10%, and 17 predicted within 25%. The first loss is to the same 16 nodes under another name. The second
rebalanced for the last of its four jobs. On 8 one-core nodes of a busy machine only 9 of 18 were within 10% at 2^25, mostly
losing to the same plan forced.

Rebalancing wins behind links of 2 Gbit/s (`MBIT=2000`), over six jobs on a paired signal. A search folds four DMs.

| Signal | Job | Choice | s | Over best | Predicted / actual | Stay | Spread 16 | Rebalance |
|---|---|---|---|---|---|---|---|---|
| 8-bit | transpose | spread 15 | 0.694 | 1.09 | 1.08 | 1.58 | 1.01 | 0.92 |
| 8-bit | search | rebalance, at job 4 | 0.652 | **1.12** | 0.98 | 1.12 | 1.00 | 0.90 |
| float32 | transpose | rebalance, at job 3 | 0.914 | **1.11** | 1.17 | 1.53 | 1.14 | 0.90 |
| float32 | search | rebalance, at job 3 | 0.964 | **1.18** | 0.98 | 1.23 | 1.07 | 0.85 |

The forced plan knows that six jobs will come, and the planner must wait for evidence. Its margin has since gone from 10% to 4%,
so that it moves sooner. That was not run on this machine. On the busy one two such cases still lost, by 1.12 and 1.21.

## Abandoning a move

The first attempt at this case hogged the wrong nodes: paired mirrors are half the cluster away, and not on the next node.
The next starved the hogged nodes until their leases lapsed, because all the nodes were in one session and each hog in its own.

With both put right, the case showed a real fault. Nodes that had run no task sent no report, so hogs on them were unseen when the
main stage opened, and nothing looked again until it was over. A spread now asks its nodes for their load as it runs.

A search of 2^26 float32 samples on two holders, among 8 one-core nodes of a busy machine, with links of 4 Gbit/s. The planner
spreads it, and then hogs start on the other six. Times are over those of staying, which takes 1.5 to 2.6 s.

| In mid-stage | Triple load | Load of 9 or 11 |
|---|---|---|
| no second look | 1.46 | 3.6, 1.3 |
| any change of nodes, cancelling the tasks of those let go | 1.06 | 1.07, 1.17 |
| only back to the holders, from hogged nodes, cancelling nothing (kept) | 0.99, 1.22, 1.14 | **1.79, 1.60, 2.80** |

The kept version fell back in all six jobs, after 0.2 to 1.1 s, but at the heavy load that was no quicker than a forced spread.
The second row is better here, and was far worse on 74 quiet
machines: it changed nodes three times in one stage and threw away some 150 tasks, because the picture then shows the job's own
load (the commit "In mid-stage, only abandon a move to hogged nodes" removes it). The likely cause of the last row's losses is a
driver on a hogged node, which keeps its own tasks and so answers slowly. Cancelling only on a fall back has not been tried.

On 16 nodes of the quiet machine, with the second row's version, the choice took 1.01 and 1.09 times as long as staying at loads of
3 and 9, where a forced spread took 1.24 and 2.62 times the choice. But two of each three jobs seem to have been planned to stay, from the last job's hogs.

Two more cases are lost. A rebalance that meets hogs is given three times its price before it is dropped, so those jobs took 5.1
and 5.7 s against 1.9. And when links fell to a tenth after planning, the job went on, and took 1.64 times as long as staying.
