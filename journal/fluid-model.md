# A fluid model, and what a link can do

**Problem.** On separate machines the planner's choices cost more than the scheduler's ([the runs](sub-bands-on-75-machines.md)). It took 8 of 15 idle nodes and 64 of 75,
priced packed sub-bands at 16 to 26 s where they took 9 to 11, and predicted a cluster's first job 2.5 to 4.5 times too short.

My first guess was that the formula was wrong. But given equal rates, the old model chose all the nodes and the sub-bands in each of those cases. Two things made it choose otherwise,
and each is now a test that the old code fails with the choice that the machines saw.

| Cause | The old model's choice |
|---|---|
| Shares came from one approximation and the price from another, and the price was the worst node's. So one slow node could make a wide plan dearer. | With rates that differ up to four times: 8 nodes of 15 |
| A link's rate was what the last job had got through it. A job that is short of processors, or fed by six holders, leaves most links idle. | After a packed job: 6 nodes and 6.6 s, where 15 take 4.4 |

## The model

A node's time on each resource is `serving + share × own`, and the shares are solved so that all nodes end together. That replaced the approximate shares, the correction for nodes that serve others, and its floor.
The sum of the nodes' capacities is concave and piecewise linear, so Newton's method ends in a few steps.

The task-by-task simulation then showed what the old approximations had been standing in for. Each row was added alone.

| Change | What showed the need |
|---|---|
| Processor and link times combine as a 4-norm, not a maximum | With a maximum, a packed job cost 8.907 s on 8 nodes and 8.911 on 32. Real machines had taken 10.1 and 6.5. The exponent was not tuned. |
| A task's latency counts the tasks with which it shares a disk or link | Twins on hogged holders were predicted at 0.46 s, and took 0.69 |
| The tail includes moving a stolen task's data | 128 tasks and 256 tied at 0.290 s, and took 0.32 and 0.29 |
| The search for a number of tasks goes on until the price rises by 5% | It stopped at the first doubling that gained little, and a price can stand still and then fall |
| Splits and joins are solved together | On 12 real nodes, those that could get few rows were priced as doing a full share of the joins: 1.1 s, for a job that took 2.4 to 2.7 |
| Tasks that start together leave less of a tail | A fold on 8 cores was quicker with 16 tasks than with the planner's 64. This alone hardly changes the choice: the model still has two to four times too many there. |

Counting waves of tasks by slots rather than cores was tried and dropped: it made one simulated choice 1.34 times the best.
Twins on a packed signal are still predicted at three quarters of their simulated time, since identical tasks there move in step.

The planner did not get smaller. It had 26 named constants and has 25, and the monitor went from 21 to 27, mostly for rooms.

## Links

Twelve nodes in namespaces, with links of 37.5 MB/s:

| Estimate | MB/s learnt |
|---|---|
| What the link sustained while transfers were in flight (old) | 30 to 34 |
| The greatest of the fetch meter's samples and the kernel's counts | 83 to 148 |
| **The meter's upper quartile, raised by the greatest of the kernel's counts** | 36 to 43 |

The old one does well here because these jobs fill their links. The second failed because the greatest of noisy samples is far too high, and because a read that was partly local counted whole.
The kernel's counts are exact, so they can only be too low, and they only raise an estimate.

Probing idle links was not built. One probe can't show a link that many nodes share, and it would add traffic to every start.

## A first job

The prior was 1.5 GB/s handled by a core, and a core speed of 1. Sixteen rented machines learnt 216 MB/s and 0.51, so the prior is now theirs. A first job on 75 of them was then predicted at 5.3 s and took 9.6.
The model has no price for touching fresh pages. Being too slow a guess on better machines costs less, since the plans keep their order.

## Two rooms

A node can tell that some peers' replies are three times slower than others', but not why: a packed signal's holders look the same as another room. Pricing each node's own slow peers would have brought back the fault above.
Only in two rooms is the complaint mutual, so the planner two-colours the nodes by their lists, and believes it if most of each side agree.

Eight nodes with links of 100 MB/s, in two rooms joined by 25 MB/s, learnt 25 to 31 after one job. A transpose of 2^25 samples on all eight was predicted at 5.9 to 7.1 s and took 8.9 to 9.6; the old model, whose link rate had sunk to
the trunk's share, predicted 4.3 to 7.2 for 8.1 to 10.5. But the new one then moved the job to one node, where it took 3.3 and 4.5 s. Sub-bands stayed at two to three times their prediction, because thefts moved as many times the bytes.

The admitter doesn't keep a narrow job within a room. Pricing as if it did gave 1.3 s to a plan that cost 2.1 on the nodes granted, so the price now assumes nodes from anywhere.

## Packed signals

`bench/planner/packed.sh` on 12 nodes in namespaces, with 2^26 samples. Each row is one run on a machine with a load average of 50 to 120. All but the first had
a trial build of the scheduler that keeps stretches at their rows, and links of 150 Mbit/s where the first had 300.

| Build | One move and 20 even jobs | 20 packed jobs | Ratio | The first to use a cache |
|---|---|---|---|---|
| The fluid model | 47.4 s | 90.1 s | 1.90 | the 6th, and only 5 in all |
| Stretches at their rows | 43.7 s | 68.0 s | 1.56 | none |
| Caches in runs, with two homes | 54.2 s | 65.3 s | 1.20 | the 8th |
| Splits and joins solved together | 51.2 s | 63.6 s | 1.24 | the 3rd |

Homes had been dealt in turn, so a stretch fetched nearly all its rows from them at every job, and a cache was hardly worth having. In runs, and with the next run's node as a second home, a cached job moves 45 to 130 MB,
where an even one moves 45 and a spread one 200 or more. Keeping rows wherever a job happened to read them was not built, since neither the planner nor the scheduler would know where they were.
No job moved the signal, which was another user's. On 75 machines, a first job of 2^33 samples on a packed signal filled the caches, and took 22.2 s against 22.4 predicted.

## Against forced plans

`bench grid` with the last of those builds, five jobs a plan, 2^26 samples. The same plan, forced, differed from itself by up to 26%, so only larger figures mean anything.

| Case | The choice | Over the best forced plan |
|---|---|---|
| Even, voltages | stay | 1.26, and that plan is the same |
| Even, fold | stay | 0.99 |
| Packed, voltages | stay, then spread twice, then cache | 1.22 |
| Packed, fold | stay | 0.95 |
| Even, voltages, two of 8 nodes hogged in mid-job | stay | 1.05 |
| Packed, the same | a rebalance | **1.90** |

The last is a real loss. Staying on four holders took 2.1 s, and jobs on eight nodes 3.3 or more, even on an even signal, where the prediction was half that. The model has no price for the bytes that thefts
move after a node slows down, which is the likely cause. It was not mended.

## The time to plan

Nearly all of it was building programs. Two things spare most of those. A cut is not built again when memory has already made it finer than was asked.
And a method's cuts are not searched when its coarsest one, divided perfectly, still loses to another method in both time and work.
Milliseconds and megabytes allocated, on a machine with a load average of 40 to 110:

| Job | Before | After |
|---|---|---|
| 2^33 voltages, 1,000 nodes | 173 to 214 ms | 60 to 106 ms |
| Profiles of one channel, 16 and 64 DMs | 134 and 671 ms | 33 and 78 ms |
| Profiles of 4,096 channels, 16 and 64 DMs | 1,081 and 4,720 ms | 822 and 3,432 ms |
| 2^42 voltages | 9,418 ms, 18,064 MB | 676 ms, 429 MB |

"Before" is the new model without these two. The last row also gained by sizing one list in advance.
By processor time, voltages of 2^28 and 2^33 on 1,000 nodes now take 37 and 56 ms. They took 56 and 71 while the four resources were an array, which Go keeps out of registers.

## Found by reading

| Flaw | Now |
|---|---|
| Nodes were picked without regard to memory, and no job passes one that waits. So one long job could stop the queue while half the cluster was idle. | Nodes with room come first, and waiting for the others has its price |
| Trimming the bids ignored disk, and that a transpose waits for its busiest node | Both count |
| A bid that no wait would make room for could win | It is passed over |
| A packed signal with one piece on every node counted as even | Its busiest holder decides |
| Between admitters, a job that was planned again queued behind itself | It is left out |
| A client that left made a stale picture count as fresh | It doesn't |
| A job drew replacements for lost nodes at random | The admitter picks them, and moves the reservation |
