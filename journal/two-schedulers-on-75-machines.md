# Two schedulers on 75 machines

## The question

Drivers that steal and one pool were timed in turn on one machine, with 93 nodes of a third of a core. They tied: p95s of 8.7, 15.1 and 10.0 s against 11.1, 12.8 and 10.5.
There the processors were full in every burst, and arithmetic was a fifth of their work. On separate machines half of the cluster stood idle, and bytes are several times dearer. So one machine can't say:

1. Which design gives the lower p95 on 75 two-core machines?
2. What do they gain over commit f4416be1, and over the wide cache and the other changes alone?
3. What do the slowest jobs then wait for?

The target is stated for 75 machines, and fifteen have flattered a gain before.

## The runs

75 two-core machines with AVX-512, and a client with eight cores. The seven whose numbers end in 7 were at triple load throughout. No fault was done.
Each row is one run on a fresh cluster, in the order of the first column. No job failed. Each result was compared with the same job's when run again, and not with the reference.

    chirpdb --cluster D bench mixed --crowd --no-reference --no-alone --seed 201 --log2 26,29 --rate 1.3 --burst 16s --for 10s --phases bursts:80s

| Run | Build, with 104 jobs | p50 | p95 | Slowest | Wire bytes a sample | The median job's nodes | A read's p99 | An acknowledgement's p50, p99 |
|---|---|---|---|---|---|---|---|---|
| 3 | f4416be1 | 5.29 | 14.7 | 29.2 | 4.8 | 8 | 2.86 | 0.40, 3.07 |
| 4 | 97756912: all but the scheduler | 2.88 | 8.33 | 13.7 | 9.9 | 32 | 0.56 | 0.61, 1.71 |
| 1 | With drivers that steal | 3.14 | 7.52 | 17.6 | 9.3 | 32 | 0.60 | 0.50, 1.94 |
| 2 | With the pool | 2.74 | 6.58 | 9.6 | 8.5 | 32 | 0.52 | 0.46, 1.83 |

    chirpdb --cluster D bench mixed --crowd --no-reference --seed 101 --log2 26,30,33 --rate 0.8 --burst 16s --for 20s --phases bursts:96s

| Run | Build, with 77 jobs | p50 | p95 | Slowest | p95 of 2^27, 2^29, 2^30 | The two of 2^33 | p95 in the queue | Wire bytes a sample | A read's p99 | An acknowledgement's p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| 6 | f4416be1 | 11.9 | 45.7 | 82.0 | 19.7, 28.0, 82.0 | 12.0, 72.5 | 23.1 | 4.3 | 9.77 | 6.51 |
| 5 | With the pool | 3.29 | 8.48 | 10.7 | 6.2, 7.1, 8.9 | 8.5, 9.6 | 0.29 | 6.4 | 0.54 | 1.92 |

Run again alone, that pool's slowest twentieth took 2.48 s, so its p95 is 3.4 times that.

### The main job alone

A fourth question arose there: is a lone job any slower? Each build ran `bench --log2 33 --signal lone --warmups 1 --repeats 4` beside the same hogs, and the reference checked every result in patches.

| | The first job, just after the ingest | The next four | Wire bytes a sample | Computing, preempted, with no task |
|---|---|---|---|---|
| f4416be1 | 6.2 | 8.3, 6.1, 5.2, 6.8 | 1.5 | about 47%; the rest was not kept |
| With the pool | **12.3**, and 6.6 on a second fresh cluster | 6.5, 6.3, 6.5, 5.8 | 1.9 | 43%, 39%, 9% |

It is no quicker and no slower, and its machines are still busy. The recording was being sealed throughout the new build's jobs. On the second cluster its seal ended 20 s after the ingest, with one job between.

**The job of 12.3 s chose to send its second copy,** and predicted 14.7 s. We did not trace why. On the second cluster, the learnt rate of reading fell to 230 MB/s once the seal had been proven, and the planner then took the disks for the limit.
So we guess that a seal's or an ingest's reads teach too low a rate, which favours the plan that reads its input once.

The machines that had no hog were idle for 48% of f4416be1's lighter crowd and 43% of its heavier, and for 38 to 41% of the others that were sampled. Their host stole 11 to 15%.

## The answers

1. **The pool is kept.** It led on every figure, but by less than two runs of one build may differ. It also did better with large jobs in the model, and deletes more.
2. **The p95 is 0.45 of f4416be1's in the lighter crowd, and 0.19 in the heavier.** In the lighter one, three quarters of the gain came before either scheduler: from the wide cache, the end of the storm of handshakes, and the cheaper calls. These runs don't part those three.
   On one machine the same changes showed almost no gain, since its processors are full in every burst. So one machine hid the gain here, where fifteen had once flattered one.
3. **The slowest jobs wait for bytes and for each other's bytes.** With the pool, their critical paths in the lighter crowd were 30% queued, 22% reading, 21% preempted, 16% fetching, 6% storing and 7% arithmetic.
   They were of two kinds: jobs of 2^29 samples that started on 8 nodes in a burst and were never lent more, and filters, which move 67 bytes a sample.

**Wire bytes rose, where they were to halve.** f4416be1 ran narrow jobs on narrow caches, which moved little and took long. The wide cache lets jobs go wide, and a wide job with a long sweep sends its series and its second copy.

## Back on one machine

Commit f61c7bf1 has the pool, and a later change to the price of loans. It ran the crowd of 93 nodes for 48 s, in turn with f4416be1, on a quiet AMD EPYC with 32 cores. Nothing had been tuned to these seeds. Two results of each run were checked, and no job failed.

| Seed | p50: f4416be1, new | p95 | Ratio | Slowest | Processor ns a sample | Wire bytes a sample | The new p95 over its slowest jobs alone |
|---|---|---|---|---|---|---|---|
| 21, the warm-up | 4.84, 2.06 | 13.5, 4.60 | 0.34 | 21.5, 5.9 | 197, 139 | 8.2, 10.5 | 7.5 |
| 22 | 4.06, 3.02 | 11.1, 7.28 | 0.65 | 19.0, 8.5 | 147, 129 | 8.0, 9.5 | 9.6 |
| 23 | 3.06, 2.04 | 8.96, 5.25 | 0.59 | 11.2, 6.8 | 146, 130 | 6.4, 10.1 | 6.7 |
| 24 | 3.94, 2.87 | 12.2, 7.11 | 0.59 | 18.1, 8.7 | 151, 131 | 7.6, 10.3 | 12.1 |

The warm-up flatters the new build, since a fresh machine's first run is slow. **So the ratio is 0.6 there, which misses even the milestone of a half.** A sample costs only an eighth less, and bursts still fill the processors.
[The profile](what-is-not-arithmetic.md) ranks what is left.

## What we got wrong

- We expected the scheduler to be most of the gain. It was a quarter.
- The waits of up to a minute at admission were for memory. A narrow plan of 2^30 samples reserves nearly half of each node, until the whole job ends. The price took that wait to be only the node's own work, so the admitter chose narrow plans that could not start.
