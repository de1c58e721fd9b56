# Splits where their rows are kept

**Problem.** In a burst the processors are full, and [bytes were thought to be the largest thing left](what-is-not-arithmetic.md#what-is-left-largest-first).
Nodes already kept the rows of a popular signal, but no driver knew. So a node fetched series that it could have made from its own cache.

**Now** a node says, as it joins, which tasks' rows it has. It duplicates those splits at no cost in rows, and is dealt a stretch of them if it can be.
In a crowd, a duplicate must save processor time, and not only a link's. The edge stage, for which every join waits, passes the jobs that came just before.

**It takes 3 to 9% off a crowd's mean time in the model. On real processes no gain in the p95 is clear of the noise. The aim of half the bytes is missed.**

## Where the bytes and the time go

`crowd.py` ran 50 jobs in 48 s on 28 nodes of a quarter of a core. Other work shared the machine.

| Wire bytes a sample | Series, and joins' own rows | Splits' rows | Sent copies | Filters and many channels | Times each split ran |
|---|---|---|---|---|---|
| 0e7cc11a, seed 1 | 3.3 | 1.9 | 2.1 | 0.9 | 1.8 |
| Seed 2 | 3.4 | 2.0 | 2.4 | 1.3 | 1.8 |

The guess was that drivers took no account of the wide cache. They did: its homes stand for the holders. Only the rows that readers keep were unknown.

In a profile of a trial build, joins were 21% of the processors, splits 11%, fetching and serving series 10%, sending and taking copies 7%, writing results 9%, and packets 5%.
So one more split of every sample costs about as much as 2 of a sample's 7.5 bytes of series. Under a sweep of several stretches, duplicates only trade one cost for the other.

## Each change

The model's `crowd` ran for 120 s, with three seeds. It has 75 two-core machines, whose bytes are dearer.

| | Mean seconds | p95 | Bytes a sample |
|---|---|---|---|
| Before | 2.37, 2.36, 2.51 | 5.2, 4.6, 4.9 | 5.0, 5.2, 5.1 |
| Moves six times as dear in a crowd, and no short runs left at their holders | 2.30, 2.31, 2.52 | 5.2, 4.7, 5.1 | 4.9, 5.1, 4.6 |
| And duplicates of kept rows | 2.21, 2.24, 2.43 | 5.2, 4.9, 4.8 | 4.6, 4.6, 4.4 |
| And stretches at kept rows, with duplicates priced by the processor | 2.15, 2.15, 2.34 | 5.2, 4.5, 4.7 | 4.5, 4.6, 4.3 |
| And a ledger that knows of kept rows | 2.14, 2.13, 2.41 | 5.0, 4.1, 4.9 | 4.6, 4.5, 4.3 |
| Kept rows in all three places, and nothing else | 2.13, 2.14, 2.38 | 4.8, 4.5, 4.9 | 4.7, 4.8, 4.5 |
| That, with duplicates that finish their tasks | 2.18, 2.08, 2.37 | 5.4, 4.3, 4.7 | 4.7, 4.8, 4.5 |
| And with the edge ahead | 2.15, 2.16, 2.32 | 4.8, 4.6, 4.8 | 4.8, 4.8, 4.5 |

The 28 real nodes replayed bursts of nine jobs under each switch, in random order, with warm caches and widths fixed at 4, 8 and 16. These are two clusters' means, of five and six bursts. Differences under 5% are noise.

| | Seconds of the slowest two | Processor ns a sample | Joins' bytes a sample, with copies |
|---|---|---|---|
| Before | 2.50; 3.12 | 73.9; 73.4 | 6.5; 6.0 |
| Duplicates and stretches at kept rows, dearer moves, no short runs | 2.54 | 72.2 | 4.9 |
| And duplicates priced by the processor | 2.43; 3.12 | 70.8; 71.7 | 5.6; 5.4 |
| That, with moves at their old price | 2.80 | 68.3 | 5.4 |
| That third row, with the edge ahead (second cluster) | 2.76 | 67.0 | 5.1 |
| The second row, with a ledger that knows of kept rows | 2.70 | 75.8 | 5.1 |

The edge was put ahead for its timelines: one job's splits began at 0.5 s, and its edge task ran at 2.9.

## As built

These are c404103f and the same with this change, before [work was priced higher](price-of-work.md).

| | Before | After |
|---|---|---|
| The model, four new seeds: mean seconds | 2.53, 2.22, 2.08, 2.38 | 2.36, 2.03, 2.01, 2.29 |
| p50 | 2.11, 2.00, 1.75, 2.14 | 1.92, 1.73, 1.63, 1.89 |
| p95 | 5.77, 4.73, 4.44, 5.19 | 5.46, 4.42, 4.90, 5.09 |
| Bytes a sample | 4.8, 4.5, 4.0, 4.8 | 4.5, 4.0, 3.6, 4.5 |
| `crowd.py` on 93 nodes of a quiet machine, in turn, three new seeds: p50 | 3.04, 3.01, 2.16 | 2.08, 2.60, 2.35 |
| p95 | 7.31, 7.14, 5.41 | 4.64, 6.87, 5.94 |
| Processor ns a sample | 165, 134, 133 | 135, 129, 136 |
| Bytes a sample | 9.6, 9.2, 10.5 | 10.2, 9.6, 9.9 |

The first real run was also that machine's first, and those are always dearer, so its pair shows nothing. Four results of each run were checked, and no job failed.
In 48 s few of 93 nodes keep much. A longer crowd should gain more, but none was run.

In the model, 100 lone jobs and 100 with a crash took as long as before, to 0.2%, and redid no more.
On 14 real nodes, lone jobs on 2^26 samples were run eight times over, with work already priced higher. These are medians of the last six, in three turns on a shared machine.
Even: 0.79, 0.65 and 0.65 s before, and 0.76, 0.54 and 0.76 after. Packed: 0.79, 0.62 and 0.66 before, and 0.71, 0.65 and 0.60 after, with 0.7 to 0.9 bytes a sample against 1.1 to 1.4.

## What failed

[The switches](not-taken/kept-rows-switches.diff) are kept.

- **A ledger that knows of kept rows.** It cost more on real nodes, probably because moves then look cheap, and each calls for duplicates that the ledger does not price.
- **Duplicates that finish their tasks,** so that no join waits for a busy node's split that it has made itself. Neither the model nor real nodes gained.
- **Dearer moves, and no short runs.** A crowd's stretches are much broken up, and these mend some of that, but no time was saved. With next to no moves, the slowest jobs took 3.05 s against 2.32.
- **Seating nodes by kept rows in every deal.** On a sealed signal half of the tasks stay with their holders, and the rest are cut unequally. A lone job then sent 3.4 bytes a sample against 2.1.
- **Counting a task as kept with three quarters of its rows.** The first job that kept rows then sent up to 4.9 bytes a sample against 4.6.
- **Cheaper far rows, since later jobs will use them,** showed nothing in the model.

## What is left

Series and rows are about a fifth of a crowd's processor time, and a narrow job sends few series anyway. A second copy costs about as much sent as computed. So no placement of splits can bring the p95 to a third.
The admitter does not know which nodes have kept a signal, and a narrow job on others fetches 3 to 5 bytes a sample of rows. Choosing such nodes was not tried.
