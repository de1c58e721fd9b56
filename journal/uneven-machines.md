# The ledger on uneven and crowded machines

This follows [skew](skew.md). Figures are **measured**, or **modelled** by `bench/model`, with [`-rough`](simulated-grid.md#rough-machines) unless they say smooth. Triples are a median, a p95 and a worst.
Constants were chosen on seed 1. Modelled differences of 1% are noise.

## What 75 machines showed

Measured seconds, before any change below. The mixed load had a tenth of the nodes hogged and one killed, and ran once.

| | 0.3.0 | The ledger |
|---|---|---|
| 2^30 on three nodes, with a sweep of a quarter; over the best forced plan | 10.5; 3.05 | 2.56; 0.74 |
| 2^33 at DM 71, after the first job | 4.9 to 5.9 | 4.8 to 7.5 |
| At DM 500 | 10.6 to 12.3 | 8.7 to 13.8 |
| DM 71 with a tenth hogged; with a tenth of the disks slow | 6.5 to 7.7; 11.5 to 14.4 | 6.2 to 7.1; 7.5 to 8.6 |
| Bursts: p95 and worst | 6.0, 6.8 | 3.9, 10.2 |
| Full load: jobs an hour, p95, and GB moved | 22,400, 21, 144 | 22,650, 14, 194 |

## A node that fell behind was kept behind

In the three slowest jobs, one to three nodes ended up to 5 s after the median. Each had made its series late, so its neighbours all fetched them at once. Sending goes before arithmetic, so for 3 s it ended no join.
It then seemed slow, and each of its joins was raced. But each race fetched that join's series from it, which took as long as the join. It lost up to 30 races in a row, and each loss made it seem slower.

| Modelled, each alone: mean and worst of 12 | DM 71 | DM 500 | Hogged |
|---|---|---|---|
| Before | 5.7, 8.3 | 11.6, 15.8 | 7.6, 9.7 |
| **No race that costs the node half of what its task would** | 5.2, 5.9 | 11.5, 15.8 | 6.5, 8.1 |
| **Remakes for any late node,** and not only for one that is 1.5 times slower | 5.0, 5.8 | 9.5, 10.2 | 6.8, 13.8 |
| Both | 4.9, 5.2 | 9.5, 10.5 | 6.2, 7.2 |

Sending now also excuses silence, and is credited when an attempt starts. The timelines call for both, but the model shows no gain from either.

**Remakes for all then broke the packed case.** On 16 nodes behind 250 Mbit/s, packed over even went to 1.44 (measured). There a split feeds a third of all joins, which wait while it is remade.
So the old condition stays where the sweep spans over two stretches. Two older faults showed in the same runs. One preempted read made a disk seem 36 times slower, so disks now have a prior, as processors do.
And writes were too small to be timed, so tmpfs was believed to be as slow as the link. The three together gave 1.13. In turn on one cluster, the median of five jobs was 3.6 s with the first two, 4.1 without the first, and 3.7 without the second.

## Crowds

At full load, large jobs remade up to 40% of their splits, and those moved 24 GB against 4. The toll on traffic was scaled to the mean node's cost, and the eighth power of a node twice as late dwarfs that.
A move's delay to other users is now also set against the time that the late node gains.

| Weight of that delay | 0 | 1 | 3 (4 in the model) | 20 (30) | 0.3.0 |
|---|---|---|---|---|---|
| Measured once, 8 users on 6 full nodes: bytes a sample | 2.46 | | **2.08** | 1.90 | 2.41 |
| Work a second | 5.3 | | **5.1** | 5.7 | 4.3 |
| Modelled p95 at full load | 12.2 | 14.0 | 16.4 | 16.8 | |

The two disagree, since the modelled cluster has idle nodes. Three is a compromise, and saves only some of the extra bytes. The rest of those in the slowest real jobs were fills of caches.

**The slowest jobs of a burst were narrow.** A long job counted each of 15 users as one whom it would delay, took 6 to 32 nodes, and went on alone. But it can't delay jobs that are due earlier, which only stand for those to come.
So users beyond the mean of the last 10 s now count by how long their jobs are beside this one. Modelled, the p95 went from 4.8 s to 4.2, and the worst from 14.7 to 8.1. The median went from 1.14 to 1.19, and bytes rose by 29%.
The rest of that p95 is the burst's own work, which no order shortens.

A job's prediction now has its queue and its wait. On the 6 full nodes, the median job took 1.2 times that, against 3.1.

## Other changes

| Change | Modelled gain |
|---|---|
| Twins part by rack, unless one rack has over 60% of the job's nodes | 2^33 with five racks: 4.7 s against 7.9 with a sent copy (smooth) |
| The ledger shares out a transpose's exchanges | 0.94 of the time, and 0.55 with slow links, but 1.06 with unseen hogs (smooth) |
| And its relays | 0.99 (smooth) |
| Stretches under sweeps of over half the axis | the worst case 4.8 s against 7.3; the mean is unchanged (smooth) |
| A node begins its last tasks only as its cores need them | a fold of 2^33: 1.35 s against 1.43; 0.99 on the grid |
| A stage's price has the scatter of machines' speeds, so folds are cut finer | packed 1.86 s against 2.97, hogged 1.59 against 1.87; 0.98 on the grid |
| A padded fold is not priced as reading its padding | the worst choice, of 1.9 times the best forced plan, is gone |
| Short jobs that depend on a slow node are solved too | p95 over the best forced plan 1.31 against 1.43 |
| Decimates keep off slow holders, and few begin at once | 2 to 3% with slow disks |
| A lone edge task is raced if its node is slow | in a test, under 11 s against 23 |
| Small sums are not freed | a crash had redone 3.2 times its node's work, since that node had merged others' sums |

Verdicts on health now reach running jobs, and new jobs keep off unsound nodes. That is tested, but was not timed. A false verdict costs the node's share.

## What failed

The switches are in `not-taken/ledger-on-uneven-machines.diff` and `ledger-small-trials.diff`. None of these gained over 2% of the modelled mean, or of a burst's p95.

- Telling the ledger of other jobs' earlier work on each node, or leaving waits for other jobs out of a node's speed.
- Spare attempts on busy nodes (4% off the mean of a burst, but 4% onto its p95), or after a shorter silence.
- Charging a job in a burst for the whole fill of a further cache.
- A dead band of 5%, half or twice the toll, a longer window, and no moves in a job's last moments.
- Twice the memory for series while the edge is late. Two slow nodes that share a run limit the job in any case.
- Adding the closed form's tail to the ledger's price of a finalist.
- Keeping all splits from their twins' nodes. It cost 3% with unseen hogs, so it holds only for two nodes.

## Where it stands

| Modelled, on seed 90173, which nothing was tuned to | Smooth | Rough | Aim |
|---|---|---|---|
| Time over prediction | 0.92, 1.37, 2.19 | 0.97, 1.57, 2.59 | 1.1, 1.8, 3 |
| Time over bound | 2.01, 4.16, **8.08** | 2.16, 5.02, 12.6 | p95 4.5, worst 8 |
| Share after the median node, quiet and even | 0.07, 0.21, 0.21 | 0.08, 0.29, 0.29 | 0.15 |
| Over the best forced plan, of 96 | 1.00, **1.30, 1.54** | | 1.2 |

After a crash nothing was redone but the node's tasks and those that fed them. Of 96 such jobs, the worst took 1.45 times as long as if one node had made up for the lost one, and the p95 was 0.83. That case was not traced.

**Measured on six cores of a busy machine.** Packed over even was 1.13, 1.28, 1.11 and 1.21 on 16 nodes, and 1.14 on 10. The first two may have had a false verdict on a link, which has since been mended.
Hogged over quiet was 1.09 at 2^27 and 1.10 at 2^26, and 1.24 and 1.34 before the mends for the packed case.

`bench grid` on six nodes gave 1.09 to 1.31 of the best forced plan in eight cells over loopback, and 0.99 to 1.42 behind 1 Gbit/s. Five cells were over 1.2. In three of them the best forced plan was the very one chosen,
so that is the scatter of the measurement, or a bias in it: the planner's first job comes first, on a signal that nothing has read. In the other two the best was to fill caches at once, which pays only if more jobs are known to follow.

**Costs.** These are median ms of quiet jobs, on three fresh clusters of each build in turn. The jobs passed their self-checks, and were not compared with the reference. The builds also differ in their kernels and transport.

| | 0.3.0 | Now |
|---|---|---|
| Voltages of 2^26 | 771, 819, 776 | 655, 622, 693 |
| Their bytes a sample | 0.48 | **0.99, 1.20, 1.02** |
| Their planning | 11.9, 8.9, 11.3 | 9.8, 11.2, 10.4 |
| Voltages of 2^22 | 96, 109, 99 | 100, 97, 99 |
| The same by transposes, on seven clusters | 114 to 142, mean 129 | 112 to 159, mean 134 |
| Planning eight DMs | 11.0, 9.4, 14.1 | 13.4, 12.9, 12.6 |

On an idle machine, before all of this and the new kernels, the ledger took 824, 699 and 775 ms for such a job of 2^26, against 870, 912 and 866. At full load it did 26,800 to 32,700 jobs an hour in six runs, against 23,200 to 30,200:
1.09 times as many in the mean. So the losses that were first feared are not shown, but for the bytes, which are the price of following uneven cores.
