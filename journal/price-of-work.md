# The price of work in a crowd

**Problem.** In a burst the processors are full, so the jobs' total work sets the p95. On 93 nodes a sample cost 135 ns of the processors, though a lone job on four nodes costs about 45.
The aim was a third of f4416be1's p95, from 0.6. **It was missed:** prices gained about an eighth in the trials below.

## What a plan really costs

One job of 29 million samples ran alone on a cluster of 21 nodes of a third of a core, with its second copy sent. Each row is one run on a busy machine, less the cluster's idle use.

| Nodes | Tasks | Seconds | Processor seconds | The planner's work, in the same units |
|---|---|---|---|---|
| 2 | 35 | 3.62 | 1.07 | 2.04 |
| 4 | 41 | 1.42 | 1.27 | 2.24 |
| 8 | 64 | 1.10 | 1.84 | 2.51 |
| 21 | 108 | 0.87 | 2.30 | 2.78 |
| 21 | 565 | 1.17 | 3.75 | 4.53 |

Going wide doubled the cost, where the planner thought that it added a third. So a node that joins now costs 64 ends of requests and not 16, and a task 6 and not 4. That is only in a plan's work, which a lone job ignores.

## Trials on 93 nodes

Each seed had one cluster on a quiet machine of 32 cores. After a warm-up, every variant played the same 32 s of `crowd.py`'s traffic on freshly ingested recordings, in an order that differed by seed. Each figure is one run.
All but the first priced a node at 96 ends, and took the fourth-power mean of processors and links as work. The third seed's host stole some time.

| Variant | p95, seeds 31 to 33 | Over the first | Processor ns a sample | Mean nodes planned |
|---|---|---|---|---|
| As it was | 7.10, 5.35, 4.62 | | 140, 134, 133 | 16 |
| Dearer nodes and tasks alone | 7.21, 5.54, 4.80 | 1.03 | 137, 126, 141 | 13 |
| And a thrift of 8, with 6 users expected | 6.72, 4.28, 4.13 | 0.88 | 117, 102, 109 | 7 |
| A convex price, with a thrift of 8 | 6.56, 5.33, 5.78 | 1.05 | 123, 115, 138 | 8 |
| The same, with 6 expected and cheap loans | 5.91, 4.95, 5.11 | 0.95 | 122, 117, 136 | 8 |
| A convex price, with a thrift of 16, 8 expected and dear loans | 5.24, 4.93, 3.93 | 0.83 | 111, 112, 103 | 7 |

Thrift saves a fifth of the processors' time. But the slowest jobs were then on one to four nodes, so narrowness needs a bound.

## What was kept

**The kept mix of these was not itself timed on 93 nodes.** It is the third row, with a bound, and only where the cluster is full.

- **Thrift grows with the crowd,** from 3 at three users to 12 at twelve, and six users may be expected. That holds only for brief jobs, which go in turn. Newcomers pass a large job, so its work hardly delays them, and its price is nearly as it was.
- **A toll may make a job three times as long at most,** or 1.5 s longer if that is more.
- **A forced width that must wait holds up only its own user.**

These are geometric means over eight seeds of the model, with the rings' caches full from the start. `crowd` is `-suite crowd -for 48`, and the mix is `-suite large -rate 1.3 -for 64 -folds 0.25 -log2 29`. The constants were chosen on these seeds.
The second and third rows price work as the trials did, and the last three as was kept.

| | `crowd`: p50, p95 | Wire bytes a sample | The mix, without 2^33: p50, p95 | Its 2^33 jobs: mean, worst |
|---|---|---|---|---|
| As it was | 2.61, 5.28 | 6.8 | 2.50, 6.18 | 12.1, 22.0 |
| Dearer nodes and tasks alone | 2.62, 5.37 | 6.9 | 2.54, 6.30 | 12.0, 22.0 |
| And a thrift of 8, with 6 expected | 2.48, 5.09 | 5.0 | 2.45, 5.73 | 11.3, 20.9 |
| And a bound | 2.44, 4.90 | 5.4 | 2.41, 5.57 | 11.9, 21.6 |
| And a thrift that grows with the users who are delayed | 2.40, 4.97 | 5.2 | 2.39, 5.56 | 11.4, 20.4 |
| Or with all who have jobs, as in a burst (kept) | 2.36, 4.69 | 5.1 | 2.36, 5.41 | 11.2, 19.7 |

**On new seeds the gain is smaller.** These are seeds 21 to 26 of the model as it is, whose caches start empty. `large` is `-suite large -for 96 -folds 0.2`.

| p50, p95 | `crowd` | The mix | `large` | The worst job of 2^33 in the last two |
|---|---|---|---|---|
| As it was | 2.77, 6.90 | 2.89, 7.13 | 3.75, 10.9 | 27.2, 30.2 |
| All but the last row above | 2.68, 6.72 | 2.97, 6.91 | 3.87, 10.3 | 23.9, 25.8 |
| All, with splits where their rows are kept too | 2.49, 6.44 | 2.73, 6.74 | 3.73, 10.3 | 25.1, 26.6 |

The first and last of those builds also ran in turn on 21 real nodes, on a busy machine. Their p95s were 7.7 and 5.7, 5.9 and 3.0, and 6.1 and 8.6, which is mostly noise. Wire bytes a sample fell from 6.8 to 5.6.
For 48 lone jobs in the model, the first two builds had a geometric mean of 2.10 s each. A flood's cost to other users was not measured on real nodes.

## What failed

- **A convex price** sums the fourth powers of jobs' times, so a job that would end late goes wide. Its scale was the usual job's length and the backlog. Behind a long backlog the toll then grew without limit:
  in the admitter's test a flood took the others' p95 from 20 s to 134. It is in [the trial's switches](not-taken/price-of-work-switches.diff), with the script that played them.
- **A thrift of 8 for all.** At half load a job took 2.55 times as long as alone, against the test's limit of 2.
- **Loans at a full cluster's toll.** A long job stayed on 16 nodes after a burst of tiny ones had ended.
- **In the model these moved the p95 by under 4%:** a shorter wait in the pool, pricing the longest wait among a job's nodes, a higher or lower toll on moves, more lending, and no stand-ins.
  Letting fewer jobs pass those of 2^33 took up to a tenth off their mean, and added up to 4% to the others' p95.

## What is left

With half as many nodes for each job, a sample still costs about 110 ns and 9.5 wire bytes. No price removes that, and a narrower job takes longer than the work that it saves.
A job of 2^33 samples amid a crowd still takes twice its time alone in the model, and at worst over four times.
