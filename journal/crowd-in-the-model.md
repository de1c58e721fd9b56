# The crowd in the model

**Problem.** Sixty users' jobs had a p95 of 11 s on 75 two-core machines, with commit f4416be1. The slowest took 1.3 s alone. A new scheduler needs many trials, and the model had never shown that failure.

    go run ./bench/model -suite crowd -worst 10    # three seeds at once, each about 30 s of a core
    go run ./bench/model -suite heavy

**It now shows the failure, but not all of its figures, and not in one run. Its jobs are narrower than the real ones were.**

**Every figure of the model below had the [storm of handshakes](storm-of-handshakes.md), but for the row "p95 with no storms".** So had the real runs.
The product has since lost the storm, and it has been deleted from the model. So compare the commands above with that row: 7.1 s for `crowd` and 9.3 s for `heavy`. The other suites, but for `burst`, never had it.

## The traffic

The model plays `bench mixed`'s own offers, so the same seed gives a real cluster the same jobs. The real crowd's script and rate were not kept, so **the rates and sizes below were chosen to fit.** No cost was.

| Suite | As `bench mixed --crowd --folds 0 --phases bursts --burst 16s` with | Jobs mostly wait for |
|---|---|---|
| `crowd` | `--log2 26,28 --rate 3 --for 128s` | each other's tasks |
| `heavy` | `--log2 26,30 --rate 0.5 --for 320s` | the holders' rows |

With sizes up to 2^30, the script's three most popular recordings have 2^29, 2^27.5 and 2^30 samples. Their slowest jobs take 3 s even alone, so the real crowd's were smaller. At 1.25 jobs a second that traffic overloaded an early draft of the model: the p95 was 23 to 98 s, with half of the cluster idle.

## Against the real run

These are medians of seeds 11 to 13. The traffic was chosen on seeds 1 to 4. The real figures are from one run, which also had five faults.

| | Real | `crowd` | `heavy` | 2^29 at 1.2 a second | The same, made wide |
|---|---|---|---|---|---|
| p50, s | 2.6 | 2.9 | 4.4 | 4.0 | 4.8 |
| p95, s | 11.1 | 7.4 (6.9-10.4) | 15.7 (14.4-17.5) | 10.3 | 14.8 |
| Worst | 21.2 | 12.6 | 27.5 | 22.5 | 30.2 |
| The slowest twentieth alone | 1.3 | 1.1 | 3.1 | 1.7 | 1.5 |
| The p95 over that | 8.5 | 6.7 (5.9-11.8) | 4.6 | 7.0 | 12.2 |
| % of their paths: queued | 37 | 52 | 22 | 27 | 39 |
| Reading | 19 | 12 | 45 | 42 | 34 |
| Calls, start and commit | 17 | 16 | 15 | 15 | 25 |
| Preempted | 14 | **7** | **4** | **3** | **3** |
| Fetching and storing | 8 | 12 | 8 | 8 | 11 |
| Arithmetic | 4 | 4 | 2 | 2 | 1 |
| A long wait: s, and ms of arithmetic | 2.4, 34 | 1.9, 25 | 3.4, 113 | 1.9, 30 | 2.4, 18 |
| % idle then: that node, and all | 5, 24 | 8, 29 | 18, 42 | 17, 42 | 16, 25 |
| Wire bytes a sample | 12.8 | **4.9** | 10.7 | **7.2** | 13.2 |
| The median job's nodes | 64 | **8** | **16** | **16** | 32 |
| p95 with no hogs | 8.0 | **7.9** | **15.1** | not run | 11.7 |
| p95 with no storms | | 7.1 | 9.3 | not run | not run |

Long waits are means in the model, and the real 2.4 s was a median. "Calls, start and commit" is whatever a path's tasks don't account for. That includes gaps where the walk back misses a dependency, as it did in the real figure.

**One check was not fitted.** The suite `burst` has the known command of [sixty users](../docs/performance.md#a-crowd-of-jobs). Real runs gave a p50 of 1.3 to 1.9 s and a p95 of 3.6 to 5.6. The model gives 1.1 (1.0-2.0) and 5.5 (3.8-8.4).
Those runs had warm caches, a killed node, and reads and ingests beside them.

## Where it differs

**Width.** The real median job had 64 nodes. The model's admitter, which is the real one, mostly picks a cache on 8 or 16. So fewer bytes move, and jobs miss the hogged nodes.
For the last column only, the admitter's `thrift` was cut from 2 to 0.25. The bytes, the idle share, the queueing and the cost of hogs then all came near the real ones. So those are one difference, and not four.
Its cause was not found. 36 or 120 recordings, rarer bursts and no caches each left the median at 8 or 16. The real crowd may have had fewer jobs at once, on more holders, or its nodes may have learnt other rates.
One real run of either suite's command would tell.

**Preemption** is a quarter to a half of the real share. The model lacks the kernel's time slices, the collector, fresh pages, and the reads and ingests beside the jobs.

It also lacks faults, nodes that are wrongly counted as down, the catalog's delays, tables that each worker builds for each job, learnt rates and disks' seeks. A link has no queue for small calls. A reader knows which holder is busier, which a real one only guesses.

## What was added

| Cause | From |
|---|---|
| Recordings with channels and polarisations, their batches and holders, and filters' responses | `bench.NewCrowd` and the ingest's rule |
| A byte costs each end 6 ns of a core, and a request 0.5 ms. The planner is told `load.Prior`. | [Couriers and lines](couriers-and-lines.md) |
| Six nodes are spared. A job is planned and driven where it was submitted, hogged or not. | the service |
| Later jobs recall the edge series from digests, and tasks complain of slow holders | the worker |
| Shared reads of slivers time out, and each sliver then pays for a handshake | `replica/read.go`. It has been deleted from both. |

The dearer bytes and requests apply only to these suites. Given to all rough machines, they took a lone job from 1.05 to 1.22 times its prediction.

**A wrong model.** Bytes at first had strict priority over arithmetic. One task was then preempted for 174 s on a hogged holder. Threads have weights of nine to one, so arithmetic now keeps a tenth.

## For the redesign

- **Judge a design on both suites, and on three seeds or more.** One seed's p95 differs from another's by half.
- **Wider alone is worse.** With `thrift` at 0.25, `crowd`'s p95 went from 7.4 s to 14.7, and its bytes from 4.9 to 8.3. `heavy`'s stayed at 16. A wide job meets every queue and moves more, so widening needs cached rows and tasks that can leave a queue.
- **Narrow is worse in an overload.** More waiting users make the admitter choose narrower plans, on the same few caches, and those then hold up its queue. That seems to be how half of the cluster came to be idle at 1.25 jobs a second.
- **In `heavy`, the storm is 40% of the p95,** and most of the rest is queueing and rows. Compare schedulers with the figures that lack it, or the mended reads will be credited to them.
- The cluster is 45 to 55% idle over a whole run. In `crowd`, half of the slowest jobs' time is spent in queues while 29 nodes are over 30% idle.
- The model may understate what avoiding hogs gains, and overstate stealing, whose messages are too prompt here.
- Two of the model's tests are near their limits, and any change redraws their noise: `TestThePlannerMovesNoRowsAtALoss` has just under 1.15, which is its limit, and the crashes' median has 1.05 of 1.1.
