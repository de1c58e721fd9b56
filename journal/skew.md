# No few nodes set the finish

Figures are **measured** on real processes, or **modelled** by the simulated grid in `bench/model`. Triples are a median, a p95 and a worst. Means are geometric.

## The problem

On 75 idle machines, 2^30 samples packed on three segments, with a sweep of a quarter of their length, took 12.0 s against a prediction of 2.4. Two holders
kept twelve shares each while 64 nodes idled. A hogged node kept its tasks until 8.8 s, when the rest had ended at 3.3. The planner priced one allocation, and the scheduler followed other rules:

1. A holder could keep 1.3 + 0.6 × sweeps shares, though all their series had to leave through its link.
2. Under a long sweep a theft had to end within 15% of the owner's time, at twice its price.
3. A node stole only once it was idle. By then the slow one had split its stretch, and sending the series cost it most of what joining would.
4. A theft was charged to the owner's link, even when a mirror could send the rows.
5. Splits of padding joined the last holder's run. One node got 88 so, against a mean of 7.

The tests counted bytes but gave them no time, on even layouts. The one packed test had no `Needs`, and so never dealt a stretch.

## The design

`job/ledger` holds what each node's processors, disks and link have left to do, and makes whichever move most lowers the sum of the ends' eighth powers.

- **Off the loop.** The driver takes a snapshot, solves it on another goroutine, and checks each move as it applies it. A solve is bounded at about 1,000 steps of 12 ns a task.
  Solving took 0.7% of a median modelled job's time on 75 nodes, and 1.3% on 1,000 (p95 8%). A prototype that solved on the loop had a p95 of 78% there.
- **Speeds** come from how long a job's tasks want their own node's cores and disks. That counts other jobs, and not waits for peers.
- **Remakes.** Series are four times the size of their rows. So a slow node's finished splits may run again elsewhere, once each. Like second attempts, they are not counted in `tasks_redone`.
- **Loans.** A holder serves only enough readers to fill its link.
- **The planner** balances up to four finalists by the same solve, if they are uneven and take a second or more.

Thefts, borrowing and their six constants are gone. The first deal, second attempts, and the pool for small stages remain. The ledger has tuned constants of its own: chiefly a dead band, a toll on traffic and a window for speeds.

## Measured

Medians of three or four jobs, on three fresh clusters of each build in turn. Nodes have one core each, in network namespaces on one machine. Four such clusters ran at once on separate cores.
All the packed jobs, and each hogged cluster's first, were compared with the reference; the rest passed their self-checks.

| | 0.3.0 | The ledger |
|---|---|---|
| Packed over even: 2^26 samples, 16 nodes at 250 Mbit/s | 2.08, 1.82, 1.72 | 1.18, 1.10, 1.15 |
| The same on 8 nodes at 500 Mbit/s | 1.69, 1.61, 1.55 | 1.20, 1.19, 1.18 |
| One of 6 nodes at triple load, over quiet: 2^27, a sweep of 0.25 | 2.41, 2.02, 1.99 | 1.20, 1.21, 1.14 |
| Its quiet seconds | 1.94, 1.92, 1.87 | 1.74, 1.69, 1.76 |
| One of 8, a sweep of 0.02 | 1.20, 1.11, 1.13 | 1.08, 1.13, 0.97 |
| Its quiet seconds | 1.41, 1.49, 1.47 | 1.39, 1.40, 1.37 |

**The costs.** That last quiet job sent 1.1 to 1.7 bytes a sample against 0.5, where both computed their second copies. Of eight kinds of small job on four nodes of a busy machine, six took 0.83 to 1.01 of their old
median times. Transposes of 2^22 took 1.06, and voltages of 2^26 with a short sweep 1.12 and 1.07, with the same traffic. The builds differ in much else, and the cause was not found.

**Full load,** with jobs of 2^22 to 2^26 on 8 nodes, and results compared with each other. The first build did 0.92, 0.78 and 0.92 of 0.3.0's jobs an hour on a busy machine, and 0.97, 1.05 and 0.93 of the
commit's before it on a quieter one. Builds without the finalists seemed about 5% better, within a scatter of 8%, so short jobs now skip them. Twelve pairs of 14 s, run side by side, then gave 1.04 of 0.3.0's,
from 0.94 to 1.11. The table above is of the first build. Modelled, six users' jobs take 0.82 of their old time.

## Modelled

These are 360 cases of seed 7. Only seed 1 was used in tuning.

| | Over the prediction | Over the bound | Mean seconds | Wire bytes a sample |
|---|---|---|---|---|
| 0.3.0 | 1.28, 5.5, 20 | 2.63, 15.1, 112 | 2.20 | 3.5 |
| The ledger | 1.00, 1.65, 2.4 | 2.08, 4.2, 7.2 | 1.51 | 3.3 |

| Seconds on 75 nodes; the model's are medians of three seeds | 0.3.0, measured | 0.3.0, modelled | The ledger, modelled |
|---|---|---|---|
| 2^30 packed, with a long sweep | 12.0 | 11.6 | 2.1 |
| The same on 16 nodes | 24.5 | 10.6 | 6.1 |
| 2^33 even at DM 71, and the part after the median node ends | 5.7, 33% | 5.9, 31% | 4.8, 12% |
| At DM 500 | 8.7 | 11.6 | 8.4 |
| A tenth of the nodes at triple load: known, unseen | | 9.1, 9.9 | 5.8, 5.8 |
| A tenth of the disks slow: known, unseen | 9.6, 17.3 | 9.0, 13.6 | 5.8, 5.6 |
| Packed | 7.4 | 9.3 | 6.3 |
| Packed and folded | 2.1 | 4.0 | 2.0 |

The model is badly off on 16 nodes and for the fold. Hogs still cost 1.2 times the quiet time, where the aim was 1.15.

## What each part gives

Mean time over 0.3.0's, on the 276 cases of seed 1 with up to 150 nodes, in the grid's first form. Differences under 0.005 are noise.

| Added in turn | Mean | Over the bound | Worst over the prediction |
|---|---|---|---|
| 0.3.0 | 1 | 2.46, 8.5, 41 | 18 |
| A limit of 1.3 shares, and plain thefts | 0.887 | 2.36, 5.7, 9.4 | 4.3 |
| Padding belongs to no holder | 0.881 | 2.37, 5.4, 8.3 | 4.4 |
| The ledger | 0.775 | 2.16, 4.0, 6.0 | 4.3 |
| Remakes, and running tasks weighed by their place in line | 0.761 | 2.07, 4.1, 5.8 | 4.2 |
| Second attempts at the ledger's prices | 0.763 | 2.08, 4.1, 6.0 | 2.4 |
| Loans, and feeders first only near a stretch's end | 0.747 | 2.07, 4.1, 6.0 | 2.5 |

Remakes alone took 2^33 with unseen hogs from 6.1 to 5.7 s. The finalists leave the mean time as it is, and take the worst prediction from 3.4 to 2.7. In one case of 360 they choose a plan that takes twice as long.
Sharing a transpose's exchanges by the ledger, and not from the pool, took forced transposes to 0.95 of their time, and their p95 over the bound from 6.5 to 4.4. Charging nodes for finished tiles that are yet to be sent made that 0.93 and 4.0.
That was [taken later](uneven-machines.md).

The prototype had a mean of 0.775 here. Without its choice of the copy it lost 5.6% (3.0 times at worst), without second attempts 1.8%, without time on a core 1.6%, and without the first deal's limit 0.9%.
Without the toll it sent 3% more bytes, and with a shorter window too a quiet job sent 2.6 bytes a sample against 1.1.

## What failed

- **Trusting the planner's link rate.** With links believed 80 times too quick, a packed job took 29 s where 3.8 was possible. An old test caught it. Loans made that 5.7, and timing the loans 4.3.
- **Recalling running tasks** as one more move: a mean of 0.80, or 0.78 if only from slow nodes. How far a task has got is too uncertain. Racing it loses less.
- **Second attempts at their bare price:** 0.79. Counting the senders' backlog but not the tiles that the attempt makes, one job took 67 s against 32.
- **Taking a silent node for a slow one.** It was often waiting for a slow disk elsewhere, and those jobs went from 6.6 to 8.1 s. Silence is now set against the longest tasks, and against other nodes' silence.
- **Always running first the splits that others need.** The ends of stretches then moved, and left crumbs: a node held 115 tasks' series for a sweep of 20. Limiting that by memory took DM 500 from 8.2 to 9.6 s.
- **Leaving holders that are not workers out of the ledger.** All rows were then read from the rest, and a packed fold took 6.7 s.
- **No gain:** a narrower dead band, half or twice the toll, keeping to one place in a stretch, an earlier deadline for splits, and bolder second attempts against nodes known to be slow.
- **In the prototype:** letting a holder split while others join gained nothing. Twice as many tasks cost 2% of time and 8% of bytes. Letting joins ignore the edge gained 1.7%, though a fifth with slow disks.

## Questions for separate machines

[Uneven machines](uneven-machines.md) has the answers, what was changed for them, and what is left.

1. Does the packed job take a quarter of 12.0 s?
2. Bolder thefts once [did harm](stretches-at-the-rows.md) at DM 500. Do these moves?
3. What do a tenth of the nodes hogged, or of the disks slow, cost at 2^33? No real slow disk has met the disk meter.
4. Do noisy machines set off needless moves and remakes in a quiet job? Compare its wire bytes with 1.0 a sample, and its tail with a third.
5. Is 20 ms enough for a loan's order and answer, through a driver of 75 nodes?
6. How many jobs an hour are done at full load?
7. What do a job's cores wait for, where tunnels and real disks share them? What makes a node's first job slow?
8. What is the p95 of sixty users' jobs, with hogs and a killed node, beside 0.3.0's? Is a hogged node counted as down?
