# Drivers that steal

**Problem.** In a crowd, the slowest jobs took five to eight times as long as alone, and half of their critical paths was queueing. Each driver balanced its own tasks over nodes that were chosen once, and guessed at queues from its tasks' times.
This design keeps a driver for each job, and adds no central party. Its rival was one pool from which nodes pull.

**It cut the p95 by a fifth to a third, and not to a third.** A burst fills the processors, so the work sets most of the p95. Stealing is the least of its parts.

**The pool won narrowly, so this is not in the product.** It is `not-taken/drivers-that-steal.diff`, which applies to commit c135afcb, and the paths below are that patch's.
Both ran once on 75 two-core machines, of which 7 were hogged, under `bench mixed --crowd --log2 26,29 --rate 1.3`. Both include the wide cache, cheaper calls and quicker kernels.

| | p50 | p95 | p99 | Wire bytes a sample |
|---|---|---|---|---|
| f4416be1 | 5.29 | 14.7 | 20.5 | |
| Drivers that steal, with eager thefts and a `thrift` of 4 | 3.14 | 7.52 | 10.3 | 9.3 |
| The pool | 2.74 | 6.58 | 7.95 | 8.5 |

The patch has later changes, which did not run on those machines. On 93 nodes of one machine the two designs tied.
Since its `thrift` went back to 2, the patch fails `TestAJobIsNotMadeSlowerThanIfItWaitedForAllTheOthers`: the 49th of sixty tiny jobs does not start at once. The other tests of jobs pass.

## The design

| Part | How | Where |
|---|---|---|
| Late binding | An order is a place in line. A node hands it back if other jobs keep it from beginning for 0.3 to 1 s. Every answer has the node's backlog, before and after this job. | `gate/backlog.go` |
| Thefts | A ready task of a node that is behind goes to a free core, if it ends 0.5 s sooner after its bytes and the work that it displaces. | `schedule/steal.go` |
| Coarse and narrow | The planner offers each coarser cut that saves work. A task's and a node's upkeep count only against other users, so lone plans are as they were. Thrift may stretch a job three times, unless the cluster is far behind. | `plan/cut.go`, `plan/price.go` |
| Widening | The answer to a driver's report adds idle nodes. The admitter picks them, so that drivers don't all take the same one. | `admit/widen.go` |
| Order | The queue keeps its deadlines and its clock. On starting, a job of T seconds is due max(T, T²) later if that is sooner, unless its user has a flood. | `admit/admit.go` |
| Memory | A node's memory is awaited until the job that reserved it ends. A job may start without the nodes that lack room. | `admit/place.go` |

Sparrow's reservations would have needed a new call, and a race between a revocation and a start. Handing back needs neither, since the node alone decides.

## What a cut costs

One job of 44 million samples with a sweep of 0.12 ran on 16 nodes that shared two cores, with commit 714dcbac. These are the nodes' processor nanoseconds a sample, from one run each. About 25 of them are the idle nodes' own.

| Tasks for each core | Dedispersion on 8 nodes | On 16 | A filter of 15 million on 16 |
|---|---|---|---|
| 1 | 72 | 77 | 187 |
| 4, or 2 for the filter | 93 | 96 | 267 |
| 16, or 8 | 106 | 147 | 493 |

So a task cost 4 to 8 ms, and was priced at under 1. Calls have since become cheaper, and the upkeep was not fitted again.

## Each part

Real nodes had a third of a core each. One cluster replayed two bursts under each setting, once. The tail is the time that would be the whole crowd's p95. A repeat of one setting differed by up to 15%, and later settings found warmer caches.

| 45 nodes | p50 | Tail | ns a sample | Wire bytes |
|---|---|---|---|---|
| All off | 1.71 | 3.85 | 102 | 8.6 |
| Upkeep and order | 1.96 | 3.67 | 98 | 9.2 |
| With thefts and widening | 1.64 | 3.43 | 104 | 9.8 |
| `thrift` 6, without those two | 1.77 | 4.02 | 83 | 6.2 |
| `thrift` 6, with them | 1.43 | **2.63** | 82 | 7.0 |

That suggests that narrow jobs pay only if they can widen. **But a second seed did not confirm it.** There the design gave 4.16 first and 3.48 last, and every setting between lay from 3.4 to 4.5:
`thrift` of 2 or 8, no thefts, no widening, and the old order. One run of each can't tell the parts apart.

The whole of seed 1 on 45 nodes gave a p50 of 1.17 and a p95 of 3.31, against 2.09 and 5.85 with 714dcbac. That includes the wide cache, cheaper calls and quicker kernels. On 93 nodes, all off gave 7.1 and all on 5.2 and 6.1. One perfect pool at the same cost for a sample, first come first served, would have given 4.3.

Whole runs of seed 3 on 45 nodes, at one and a half times the usual rate, set the design against the commit before it. Each is one run.

| | p50 | p95 | Worst | ns a sample |
|---|---|---|---|---|
| Before | 2.30 | 8.55 | 10.3 | 105 |
| `thrift` 4, with no limit to the stretch | 2.49 | 5.72 | 8.1 | 98 |
| `thrift` 4, with the limit | 2.66 | 5.41 | 6.8 | 98 |
| `thrift` 2, with the limit, and widening beside any queue | 2.31 | 5.32 | 8.1 | 102 |

So `thrift` stays at 2. The slowest are then filters, which move 70 bytes a sample, and the last jobs of a burst. The nodes are 3 to 15% idle meanwhile.

The model's suite `crowd` ran for 96 s on seeds 4 to 6. Each row adds to the one before, and all have upkeep and a `thrift` of 4.

| | p50 | p95 | The slowest tenth's mean | Wire bytes |
|---|---|---|---|---|
| The old order | 2.51 | 6.66 | 7.52 | 5.0 |
| The new order | 2.52 | 5.85 | 6.56 | 5.3 |
| Widening | 2.47 | 5.63 | 6.14 | 5.5 |
| Thefts | 2.49 | 5.51 | 6.07 | 5.8 |
| Eager thefts instead | 2.70 | 5.93 | 6.42 | 6.1 |

With eager thefts, against the commit before, the medians of p50 and p95 went from 2.2 and 7.2 to 2.5 and 5.6 in `crowd`. `heavy` went from 2.2 and 6.7 to 2.5 and 7.0, and `large` from 4.4 and 17.1 to 4.4 and 13.4.
With the later changes and a `thrift` of 4, `crowd` gave 2.3 and 5.5, and `large` 3.9 and 13.3. Lone jobs and crashes cost what they did, to within 2% in the geometric mean.

## What failed

- **Eager thefts.** At first a task was handed back after 0.1 s, even with its bytes fetched, and went to any node with no *earlier* work. In a burst every node has later work, so that only added bytes: 9.7 a sample for 7.3, with eager widening. A theft also breaks a stretch.
- **Queues in the ledger.** Adding each node's backlog to its account gave tails of 6.1 and 6.5 on 93 nodes, against 5.1 to 6.6 without.
- **Holding jobs until their nodes are free** left a fifth of the cluster idle in a burst, for a tenth, and gained nothing.
- **Shorter deadlines for queued jobs too.** The clock of deadlines creeps on in an overload, so small jobs would soon have queued behind whole batches.
- **Upkeep in a plan's seconds** changed lone jobs' cuts, and broke the planner's tests against simulation.
- **Widening while a job is queued** took the memory that it was waiting for. A job of 0.9 s then took 71 behind 120 large ones. Beside a queue, a job now widens only where it leaves three quarters of the memory.
- **A `thrift` of 4, with neither widening nor a limit while any job was queued.** On 93 nodes there was a queue, the median job had 4 nodes, and filters ran on one for 25 s. Three seeds' p95s were 8.7, 15.1 and 10.0. I had tuned on 45 nodes, with warm caches and no queue.
- **Transposes.** On 93 nodes under load, the admitter began to choose them for dedispersions, at 16 to 25 bytes a sample. They were most of the slowest jobs, and took up to 2.4 times their prediction. They now cost half as much again beside other users. Why their price fell was not found.

## What it did not replace

`pace.go` and `spare.go` stay, since a slow or silent node gives no word. `chargeOverruns` stays, since starting wide moves fewer bytes than widening. So the design adds about 400 lines.
Another user's wait beside a flood was not measured, and nothing here aims at it.

## What the pool could take

- A limit to how far thrift stretches a job. Slow jobs on a few nodes were the tail of both designs.
- A dearer transpose beside other users.
- A deadline for tasks at their rows that is well before the job's. Once brief jobs go in turn, all running ones are overdue, and a new job's first stage otherwise waits for its busiest holder. Its gain alone was not measured.

Handing back is not worth taking: it gained 2% of the model's p95, and nothing that real runs could show.
