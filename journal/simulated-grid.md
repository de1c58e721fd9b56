# The simulated grid

**Problem.** The scheduler's tests gave bytes no time, and `bench grid` swept 2^20 samples at most. So both passed while two holders set the finish of a job on 75 machines ([skew](skew.md)).

`bench/model` runs the real planner, admitter, programs and scheduler on simulated two-core machines. Triples below are a median, a p95 and a worst. Means are geometric.

It has processors, disks and links, deadlines, six loads, other users' jobs, a worker's crash, caches, and the driver's own time.
It lacks spills, fresh pages, the cost of requests, ingest and reads, learnt rates, rebalances, sections, silent nodes and a driver's crash. Planning and commit take a fixed 23 ms.

## Against real runs

Seconds on 75 machines with version 0.3.0's scheduler. Modelled ones are medians of three seeds. The rates were fitted to these jobs, so this is no independent test.

| Job | Measured | Modelled | With links and disks that ignore deadlines |
|---|---|---|---|
| 2^30 packed, with a sweep of a quarter | 12.0 | 10.7 | 11.3 |
| On 16 nodes | 24.5 | **9.6** | 9.4 |
| By transposes | 4.4 | **2.5** | 2.5 |
| 2^33 even | 5.7 | 6.0 | 5.7 |
| At DM 500 | 8.7 | 10.8 | 10.6 |
| Slow disks, unknown and known | 17.3, 9.6 | 14.2, 10.8 | 15.3, 11.8 |
| 2^33 packed | 7.4 | 9.2 | 9.1 |
| Folded | 2.1 | **4.0** | 4.0 |

Three rows are badly off. Deadlines fit no better, but real links and disks follow them, and crowds need them.

## Rough machines

The ledger's first run on 75 machines had tails that the model lacked ([uneven machines](uneven-machines.md)). In eleven timelines, the logarithm of a join's processor time had a deviation of 0.14 to 0.18 between nodes,
and of 0.08 to 0.15 between a node's two halves of a job. Bytes also went ahead of arithmetic: a node that sent 170 MB/s computed almost nothing.

`-rough` adds lasting and passing noise that the planner is not told of, and that priority. On one machine in 25, a full link takes all the processors; that share is a guess.

| 2^33 samples, before the changes there | Measured | Smooth | Rough: mean, worst of 12 |
|---|---|---|---|
| DM 71 | 4.8 to 7.5 | 4.7 | 5.7, 8.3 |
| DM 500 | 8.7 to 13.8 | 8.3 | 11.6, 15.8 |

The suite `full` draws jobs about as `bench mixed` does, and [three others](crowd-in-the-model.md) play its own scripts. At full load the modelled cluster has idle nodes, where the real one had none, so the model overrates moves there.

## The bound and the driver's time

The bound is a linear programme. It first needed scipy, so no Go test could use it, and gonum's simplex is dense. A primal-dual gradient method now solves it.
On 71 cases it gave 0.963 to 1.001 times the HiGHS figure, with a median of 1.000.

The driver is charged by counted work, so that runs repeat exactly. A fit to 360 jobs under 0.3.0's scheduler gave 106 ns for each node at each turn, and 457 ns for each look-up.
That was 0.42 to 1.42 times the true time in nine jobs of ten. It has not been fitted again for the ledger.

## Figures

On 360 lone jobs of seed 2, version 0.3.0 took 1.28, 4.69 and 12.9 times its prediction, and 2.61, 14.2 and 41.6 times the bound.
The table is of seed 1, on which the ledger was tuned, and of a draft of the ledger.

| Suite | Jobs | Over the prediction: 0.3.0 | The ledger | Its mean time, and bytes |
|---|---|---|---|---|
| crashed | 96 | 1.57, 4.13, 18.6 | 1.15, 2.05, 3.42 | 0.72, 1.04 |
| cached | 144 | 1.20, 4.86, 18.5 | 0.99, 1.72, 2.29 | 0.72, 1.03 |
| crowded | 288 | 3.58, 11.1, 27.9 | 3.05, 6.07, 11.0 | 0.82, 1.08 |

One quiet, even case, with a sweep of a quarter on 8 nodes, was 14% slower.
After a crash the ledger did again 1.00, 1.11 and 1.25 times the lost node's work. The job took 1.04, 1.44 and 2.39 times as long as the loss of one node accounts for. The worst has a slow link too.
The planner's choice took 1.00, 1.29 and 1.54 times the best forced plan's time, and was over 1.2 in 6 cases of 49. The worst computed both copies under a sweep of 1.2 lengths.

## Why a job under load outlasts its prediction

A job's `predicted_seconds` is its time on an idle cluster. It leaves out the queue, and the wait that `--explain` shows.

This is one run of `bench mixed` at full load, before the ledger, on four one-core nodes that logged each task's times. **Other programs were using the same cores**, so it is only a guide.
The median of 41 jobs took 4.2 times its prediction, 3.0 with the admitter's wait added, and 2.3 with the queue and planning too. Alone it took 0.92.

| Part of the mean job's 4.7 s | Seconds |
|---|---|
| Planning, queue, start and commit | 0.84 |
| Its own arithmetic | 0.24 |
| Its tasks had a core, but sockets, ingest or other programs ran | 0.96 |
| Tasks that were due earlier | 1.49 |
| Tasks that were due later | 0.99 |
| No task | 0.18 |

The admitter had expected 0.49 s of earlier work. It can't know of jobs that come later and are due sooner. Whether the later tasks delayed the job, or only filled its gaps, was not found.

## A seed that nothing was tuned to

`go run ./bench/model -seed 41417` has 360 jobs. These are the median, p95 and worst, all modelled.

| | 0.3.0's scheduler | The ledger, at e216e4ba |
|---|---|---|
| Time over prediction | 1.26, 4.87, 20.9 | 1.00, 1.56, 2.53 |
| Time over bound | 2.55, 12.4, 70.5 | 2.07, 4.20, 7.96 |
| Share after the median node, quiet and even | 0.27, 0.63, 0.63 | 0.16, 0.42, 0.42 |

Planning takes twice as long: a median of 21 ms against 10, measured on a busy machine.
