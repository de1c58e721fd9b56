# One pool that deals nodes

**Problem.** In a crowd, the slowest jobs were queued on full nodes for half of their time. Each driver balanced only its own tasks, over nodes that were chosen once.
Two designs were built. This is the one in which the admitter sees all jobs and nodes, and gives a free node to the job that most needs it.

"The crowd" is 108 jobs in 48 s on 45 real nodes of a third of a core, with bursts and hogs. "93 nodes" is the same load on each node, for 32 s, on a slower machine. Each figure is one run, and runs differ by a tenth or more.

## What the timelines showed

**A burst fills every processor, so its p95 is set by work.** On 45 nodes they were 90 to 97% busy for five seconds. On 93 they were over 90% busy for six to nine, after arrivals of three.
So we measured what a plan costs. This is one job of 31 million samples with a sweep of a fifth of its length, alone, with its second copy sent.

| Nodes | Tasks | Seconds | Processor seconds | Wire MB | Predicted seconds; work |
|---|---|---|---|---|---|
| 4 | 37 | 1.49 | 1.4 | 249 | 2.89; 6.7 |
| 4 | 185 | 1.45 | 2.1 | 312 | 1.95; 7.4 |
| 8 | 102 | 0.86 | 1.8 | 249 | 1.28; 6.3 |
| 8 | 310 | 1.11 | 2.7 | 287 | 1.16; 7.0 |
| 16 | 185 | 0.81 | 3.0 | 475 | 1.04; 9.7 |
| 32 | 310 | 0.74 | 4.5 | 578 | 0.84; 12.2 |

Beyond eight nodes it gains a seventh, for 2.5 times the work. The planner thought that tasks were nearly free, and so gave narrow jobs hundreds.

## The design

| Part | How |
|---|---|
| Prices | A plan's work includes the calls for each task and each node. The planner also offers the finest cut that has about the least work. |
| Order | A deadline goes by a job's size, its least work over the nodes, and not by its length. The first two thirds of a second hardly count, so a crowd's jobs go in turn. What is left of a job is due as a new job of twice that size. |
| Starting | A job waits whole until as many nodes as it needs are nearly free. It may leave out nodes that lack memory, and is never narrower than its tiles fit. |
| Lending | Drivers report every 0.1 to 0.4 s. A free node goes to the job that would end last, if the price of its remainder is lower on more nodes. |
| Waits | The answer has the earlier work on each of the job's nodes. The ledger counts it, and spare attempts race the tasks that are queued behind it. |
| Losses | A driver replaces a lost node from a list in that answer, and waits for nobody. |

Tasks never pass through the admitter. One pass serves all drivers, and a new admitter needs only their next reports.
It replaced `chargeOverruns`, the call for replacements and the driver's state of waiting for it. `schedule/pace.go` and `spare.go` stay, since they find hogs, which the pool can't see. So it has 320 more lines, and not fewer.

## What each part gained

These are p95s on 93 nodes, for seeds 1 to 3, with the wide cache. Three trials shared each cluster, and later ones ran about 5% cheaper. The first trial of seed 1 was that machine's first, and those were always a third dearer.

| Trial | Place in its cluster | p95, s | Processor seconds |
|---|---|---|---|
| Every part switched off | 1 | 17.5, 8.3, 11.0 | 923, 623, 620 |
| All but the wait in the pool | 2 | 10.5, 6.7, 8.7 | 679, 555, 532 |
| Only prices and order | 3 | 10.8, 5.5, 7.7 | 704, 529, 496 |
| All, waiting until nodes have under 0.6 s | 1 | 7.6, 6.2, 8.2 | 599, 575, 514 |
| As the second, with twice the thrift | 2 | 6.9, 6.2, 9.2 | 551, 508, 507 |
| As the second, with deadlines by length | 3 | 8.5, 7.8, 9.3 | 586, 554, 537 |

| p50; p95 | Before | With the wide cache alone | With the pool too |
|---|---|---|---|
| The crowd, seed 1 | 1.9; 5.7 | 1.7; 4.7, for a draft | 1.4; 3.7, with cheaper calls too |
| The model's `crowd`, three seeds | 2.9; 8.6 | 2.3; 6.6 | 2.1; 5.2 |
| Its `heavy` | 3.7; 10.4 | not kept; 9.0 | 2.7; 7.2 |
| Its `large` | 6.2; 20.2 | not run | 4.7; 11.1 |

The last column also has other changes, to the methods' bytes.

**The gain is from prices and order. Lending and waits, which are the pool itself, are lost in a crowd's noise.** In a second trial the p95 was 6.8 and 8.0 with them, and 7.8 and 7.6 without. The model agrees.
A burst leaves no node free, and afterwards jobs of two seconds end before more nodes would pay. They matter to a large job that starts in a crowd: in the admitter's test it takes 4.6 s without, against a limit of 3.9.

**It was kept by a trial on 75 two-core machines,** seven of them hogged, with `bench mixed --crowd --log2 26,29 --rate 1.3`. Each row is one run, so the margin between the designs may be noise.

| | p50 | p95 | p99 | Wire bytes a sample |
|---|---|---|---|---|
| f4416be1 | 5.29 | 14.7 | 20.5 | |
| Drivers that steal | 3.14 | 7.52 | 10.3 | 9.3 |
| The pool | 2.74 | 6.58 | 7.95 | 8.5 |

## What failed

- **Lending any free node.** Jobs went from 8 nodes to 24, and ended no sooner. The model's bytes rose from 4.1 a sample to 5.6, and its p95 from 6.9 to 7.9. So a loan is priced.
- **Lending, with the old order.** The p95 was 5.3. New jobs took nodes from started ones that were due a little later, and tasks of 9 ms waited 5 s. A narrow job holds a node for seconds, so being passed once is enough.
- **Nodes for one job alone.** A job that waited until its own nodes had under 0.3 s began half a second after they came free, since a queued job needs two more commits and is planned again. Nodes were 80 to 88% busy in a burst, and the p95 was 5.6 on cold caches.
  A wait of 0.8 s hides that. A pool that binds later needs drivers that start without nodes.
- **Loans priced against every user of a burst.** Its last jobs stayed on four nodes beside ten idle ones. Against only the users to come, one seed's p95 went from 5.5 to 4.4. The model showed no change.
- **Computed copies for crowds.** A toll on sent copies took the bytes on 93 nodes from 10 a sample to 7. But processor time went from 574 and 558 s to 610 and 575, and the p95 from 6.8 and 7.8 to 7.2 and 8.0.
- **A cap on the price of work,** and ignoring differences of work under 15%. Both were to keep jobs from two nodes. Neither beat the model's noise, and the cap broke four of the admitter's tests.
- **Spare attempts that pass a gate's queue.** They were never timed apart, and broke the gate's rule that a spare starts only in a slot of its own.
- **A ledger that counts the whole wait.** A long one dwarfs the gain of each move, so no task left the node. It is capped.

Skew is unharmed: a packed signal takes 1.01 times as long as an even one, and a job beside an unforeseen hog 1.18 times.

## Floods

**The pool at first made a flood worse.** On eight nodes, another user's job took 1.9, 2.2 and 2.7 times as long as alone, against 1.65 to 1.8 before, and reads took twice as long. Three of the flood's jobs ran at once, and not one.
Prompt reports let the next one in sooner, and the dearer price of work made each narrow for the sake of its own user.

| Change | Times as long as alone | Reads' p99, s |
|---|---|---|
| At most two of a user's jobs on the same nodes | 2.3, 2.5; on another machine 3.7, 1.5, 1.3 | 0.35, 0.86; 0.49, 2.06, 0.37 |
| And no price for delaying one's own user | 1.7, 1.7; on that other machine 1.8, 1.8, 1.5 | 0.38, 0.46; 0.15, 0.28, 0.38 |

That ratio is where it was, but reads had a p99 of 0.23 to 0.27 s. The aim of 1.25 is not met.

## What still sets the p95

Work: arithmetic is a quarter of the processors' time, and a sample still costs 9 to 11 wire bytes. On 93 nodes, no order could end a burst much under 5.5 s.
The first jobs of a burst find the cluster idle and go wide, at twice the work. A higher thrift would stop that, but slows jobs at half load past the admitter's test.
