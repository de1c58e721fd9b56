# Fewer bytes in the main job

On 75 two-core machines, 2^33 voltages at DM 71 took 4.0 s, and their tasks were preempted for 30% of the time, by nobody knew what.
[Kept edge series](kept-edge-series.md) came from the same trials.

## Where the time went

| Core-seconds of one such job | Measured | With no byte or moment wasted |
|---|---|---|
| Computing: decimate 4, split 58, join 154 | 215 | 215 |
| Preempted | 144 | about 100 |
| Waiting for rows and series | 65 | 0 |
| No task, before and after a node's last | 180 | 20 |
| Seconds | 4.0 | 2.2 |
| GB on the wire | 11.9 | 4.3 |

Jobs of 12, 49 and 67 GB took 4.0, 8.0 and 7.4 s, the last with half the arithmetic. So **a byte costs about 11 ns of processor**, and a sample's 7.5 bytes of series cost six times as much as computing it.
The nodes now measure 8 to 9 ns, five sixths of it outside their own process. With 0.1 bytes a sample, 23% of the time is still preempted. On other machines about 9% was stolen by the host,
5% went on the node's own files, sockets and threads, and a few on other programs.

The timelines showed four sources of needless bytes.

1. **A file's byte was priced at 0.3 of a socket's, tunnel and all.** A join so seemed 1.75 times as dear as it is, and a byte a third cheaper. Moves looked two or three times better than they were. Nodes now learn the tunnel's part separately.
2. **Left-over tasks were dealt one to a node.** A lone join of 67 ms fetched 56 MB, and waited 0.6 s for them. Such joins were the tail. They now go in parts of two sweeps.
3. **A node whose split was remade elsewhere fetched it back**, though it still had its own.
4. **Next to a stretch's end, rows are fewer bytes than series.** A node wants up to half of such a split's series, or 3.75 bytes a sample, and the rows are 2. It now runs a duplicate of the split.

The driver's node was also still dealt a share that was fitted to twice as many tasks. Its profile showed 0.2 ms a task, so it now keeps more of its run.

## Questions for separate machines

One machine has no tunnels. Fifteen two-core machines, with the same samples on each as on 75, were asked these.

1. Does the preempted time fall with the bytes, and to what when nearly none are sent?
2. What do duplicates, longer parts, the tunnels' price and kept edge series each gain?
3. What does caching its neighbours' rows cost the job that fills the caches, and gain later ones?
4. Beside hogs and slow disks, is the edge late because its holders also serve splits meanwhile? The model said not.
5. With duplicates bounded by memory, does DM 500 gain?
6. Does the finished build, with its parts dealt rightly, keep those gains beside 0.3.0, also in a first job?

## What each change gave

Three sets of machines differed by half in their speed, so compare only within a column. One build ran with its switches in turn. Every result was checked in patches, to 5.8e-7 or better.
These are the seconds of every job, and then bytes a sample. The third cure had no switch, so "before" has it. Parts were then still dealt with a mistake, by which holders took some back.

| DM 71 | Slow machines | Quick ones | 256-bit ones |
|---|---|---|---|
| Before | 4.1 4.5 4.1; 1.0 | 3.4 2.9 3.0 3.2 3.1 2.8 2.9 2.9 3.0 2.8; 1.0 | 4.4 4.3 4.5; 1.1 |
| Only the tunnels' price | 3.9 4.2 4.2; 0.8 | | |
| Only duplicates, in a first form | 4.9 4.0 4.2; 0.9 | | |
| No moves at all | 4.1 4.1 3.9; 0.5 | | |
| **All four, as on a recording's first job** | | 2.4 2.6 2.8 2.7 2.5 2.6 2.7 2.6 2.4; 0.6 | 3.8 4.2 4.2; 0.6 |
| Two nodes hogged: before | | 4.3 4.0 3.9 3.8; 2.0 | |
| With all four | | 3.5 3.4 3.3; 1.2 | |

| DM 500 | Quick machines | 256-bit ones |
|---|---|---|
| Before | 6.1 5.4 6.1; 5.1 | 8.4 7.7 7.7; 5.3 |
| All but duplicates | | 8.4 7.6 7.6; 4.9 |
| With as many as paid | 6.9 5.7 5.5; 3.8, and they spilled | |
| **With as many as fit in memory** | | 7.5 7.0 7.5; 4.2 |

Single changes are lost in that scatter, so the model judged them, on 75 rough machines with the measured rates: `Compute` 0.85, `Handle` 2e8, `Carried` 0.85 and disks of 2e9. These are means of 12 to 16 jobs.

| Modelled seconds | DM 71 | DM 500 | A tenth hogged | A tenth of the disks slow |
|---|---|---|---|---|
| Before | 3.65 | 7.8 | 5.7 | 4.9 |
| **All** | 2.89 | 6.3 | 4.3 | 4.0 |
| Without longer parts | 2.94 | 6.4 | 4.8 | 4.2 |
| Without duplicates, against an earlier 2.99, 6.4, 4.6 and 4.1 | 3.10 | 7.7 | 4.8 | 4.1 |

The third cure alone took DM 500 from 8.0 to 7.5 s there. Bursts of mixed jobs moved 28% fewer bytes, and their p95 went from 4.85 s to 4.4. **That is far from half.**
Their slowest jobs have sweeps of many stretches, so nearly all their series must move.

## Beside 0.3.0

A fourth set of fifteen ran the finished build, then 0.3.0, and then the first again. The builds also differ in their kernels. Every result was checked, to 4.4e-7 or better.

| Seconds, every job | Now | 0.3.0 |
|---|---|---|
| DM 71: the first job after a start | 4.5, 3.2 | 6.8 |
| Later ones | 3.4 3.0 2.8 2.3, 2.6 2.6 2.6 2.6 | 5.1 5.0 5.2 4.9 |
| DM 500 | 7.0 6.5 6.5 | 10.9 12.5 15.0 |
| DM 71 with two nodes hogged | 3.3 4.0 3.6 3.6 | 5.9 7.7 6.6 7.7 |

The jobs of 3.2, 3.4 and 3.0 s had two to four times as many joins, because the planner expected the last ones to move with their series.
Without that term ([diff](not-taken/last-joins-stay.diff)) the model on 19 nodes chose the coarse cut, and took 3.13 s against 3.45. On 75 it does so anyway. But a job with a long sweep then got a plan
in which a crash redid three times the lost node's work, where the tests allow two. So it was left out.

## Tried and left out

**Caching the neighbours' rows** ([diff](not-taken/caching-far-rows.diff)) lets repeated jobs send nearly nothing. On the quick machines the jobs that filled the caches took 4.0, 3.4 and 3.2 s, and later ones 2.6, 2.8, 2.3, 2.0, 2.2 and 2.2, against 2.6.
On the 256-bit ones the fill took 4.4, 5.1 and 4.5 s, and nine later jobs 3.6 to 4.2, against 3.6 to 4.4. DM 500 gained nothing, for want of memory, and nor did modelled bursts. So it pays only after five to ten jobs
on one recording within hours, and it raises the p95. Where recordings are worked on that hard, it is worth having.

| Idea | Result |
|---|---|
| Counting on those caches for joins that had been moved | Modelled jobs of 3 s took up to 8. Each moved join duplicated six splits, whose holders then seemed slow. |
| Preferring duplicates where the split's own node is late | A tenth worse with hogs, modelled. That node often sends the rows too. |
| Duplicates on a packed signal | No gain in the mean, and the worst cases a fifth slower. |
| Judging a node by more evidence at a job's start | Nothing in the model. The two real jobs that suggested it had stalls of half a second, which no prior hides. |
| Half or twice the dead band or the toll; feeding neighbours later | Under 3% |

**No cheaper second copy was found.** Sending it, or parity of it, is 6 bytes a sample, or 66 ns against 12.5 for computing it.
What would more than halve a lone job is to commit with one copy and compute the other afterwards: each node would also have its own run's surroundings at hand. But a committed result could then be out of reach after one crash, so it was not built.

## Costs

Duplicates are about a tenth more splits at DM 71, and a node may hold series in 61% of its budget for them.

## Wrong guesses

That all of the preempted time was the wire: a third to a half is. That the first trial's caches gained nothing, when they had never been filled.
