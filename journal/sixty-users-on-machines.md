# Sixty users on separate machines

The deadlines, the fluid model and the quieter catalog had each been tried in simulation or on one machine. This is their first run together on 75 two-core machines.
[Performance](figures-of-0.3.0.md#sixty-users) has the figures that stand. Three clusters of 75 ran side by side, on hosts that they may have shared, and each phase ran once.

## Against the targets

"First" is the build as it arrived, and "then" has the changes below.

| Case | Target | First | Then |
|---|---|---|---|
| p95 over version 0.2.0's: steady, and in bursts | 0.25 | 0.29, 0.21 | 0.24, 0.21 |
| p95 over a job alone, for the worst size: steady, and in bursts | 2, 5 | 4.0, 12.1 | **3.4, 10.6** |
| Bursts with hogs and a kill, over bursts | 1.25 | 1.06 | not run |
| Jobs an hour over version 0.2.0's | 3 | 2.43 | **2.40** |
| The others' p95 in a flood | 1.25 | 2.6 | **3.3** |
| p99 of reads, `list` and acknowledgements over quiet: steady | 3 | 3.7, 5.4, 3.6 | 2.7, **4.1**, 2.4 |
| In bursts | 3 | 7.7, 10, 7.0 | **9.6, 15, 9.7** |
| At full load | 3 | 16, 25, 14 | **27, 39, 22** |
| 2^33, seconds more than the quiet median for a kill, and a pause | 2, 3 | -0.4 and 0.7; 1.2 | not run |
| A kill, by transposes | 1.25 | 1.02 | not run |
| A kill on a packed signal of 2^32: another node, and a holder | 1.3, 1.8 | not run | 1.05, 1.10 |
| A tenth hogged, over quiet on the capacity that is left | 1.15 | 1.5 | 1.13 |
| A tenth with slow links, and with slow disks | 1.3 | not run | 1.01, **1.9** |
| Twenty jobs on a packed signal | 1.3 | 1.01 | not run |
| The plan over the best forced one: even, and packed | 1.1, 1.2 | not run | 1.09 and 1.03; **1.34 and 1.78** |

The second run's waits at full load were worse than the first's, at the same rate of jobs. Nothing that changed should cause that, so it may be the noise of one run, but that is not shown.
An earlier run had a kill add 2.8 s, with the same recovery. At DM 500 the planner took all 75 nodes three times of three: 18.0 s on fresh pages, then 15.2 and 13.2.

**Without the sub-bands,** by transposes on both builds, the p95 in bursts was 0.71 of version 0.2.0's, and jobs an hour 1.34 times. A job alone took about as long in both.
That gain is the scheduler's and the catalog's together. The rest of the factors of 4.7 and 2.4 goes with the sub-bands, though that mix also has larger signals.

## A hogged node was the thief

With a tenth hogged, 2^33 took 9.7, 11.9 and 13.0 s against 7.4. The guess had been that the hogged nodes' rows could not leave them fast enough. But in the two slow jobs
they were dealt 24 splits of 55, as they should be, and ended with 50. Having the shortest stretches, they were the first to be idle while all waited for the edge.
Some other node had just stalled for a second, and by its last six tasks seemed many times too slow. So a hogged node took half its stretch, and ended 4 s after nine tenths of the rest.

A forecast of seconds had rested on a fraction of a second. Each node now has a second record, which remembers as much work as it has left, and in which the planner's word counts for a quarter of that.
Thefts from stretches are priced by it, and all else by the short record, since those choices are soon undone. With only that changed for such a job, it took 8.0 to 9.2 s against 6.8.
A fifth job, which began about when the hogs did, took 7.5. Forbidding slow nodes to steal was not built: it would have left the stalled node's stretch to the next idle one.

The task-by-task simulation did not show this theft, with stalls at twelve different times, so its test sets the two records by hand.
What is left is the edge's first pass, which ends at 2.1 s with hogs and at 1.1 without.

## One signal was moved 21 times

Of 577 jobs, at least 40 chose a rebalance, on four signals that were already even. A signal with fewer pieces than two a node has its second copies at random, so some node holds four, and it counted as packed.
The planner then priced a perfect layout, but a move evens only such a signal's first copies, so it changed nothing and the next job chose it again. One such job took 3.2 s, of which its stages had 0.7.

A signal is now packed only if its first copies are uneven too. Two jobs of 604 then chose a rebalance. The steady p95 went from 2.2 s to 1.8, which is within the noise, and jobs an hour did not change.
Evening the second copies in a move was the other way, but each short signal would then be moved once for nearly nothing.

## A long job's later sections

The admitter heard only of the present section, so every 30 s a long job seemed about to end. Its reports now include the rest. That has a unit test, and was not run on machines.

## Not mended

The flood, the waits of reads and the slow disks were [looked into later](floods.md).

- **The flood.** Others' jobs start at once, but every step is slower: planning and commit alone go from 0.1 s to 0.8, and reads from 0.04 to 0.23. Deadlines order tasks' arithmetic and sends.
  But in a profile at full load a node's process had only a third of its two cores, and on another node the tunnel and the system had 0.7 of a core to its 0.9. No deadline reaches that time, and the catalog's members wait behind it too.
  Admitting fewer of a flood's jobs at once is the next thing to try. Its jobs also all commit to one name, and lose races for up to 15 s each, which adds to the catalog's load.
- **Small jobs in bursts.** Each of 16 that arrive together still takes 32 nodes or more, and most spread their rows. They move 4 to 11 bytes a sample.
- **Slow disks.** The first job leaves each its whole stretch. Later ones leave those nodes out, but the edge's first pass must run where the rows are, and then ends at 5 s.
- **A packed signal's first jobs.** The best forced plan moves the signal at once, which the planner never does for a first job. With `--placement spread` it also took transposes in two jobs of four, at 20 s against 15.
- **The tail's price** for few, evenly divided tasks ([folds](folds-in-a-job.md)), and a packed signal with late hogs, were not worked on.
- **`cluster status`** said that the catalog could not be reached, 36 s after one member of six was killed on 300 nodes, although the stream's jobs had gone on committing. It was asked once, and not traced.

At an MTU of 1,500 no node was evicted or taken for dead, but acknowledgements in bursts had a p99 of 48 s. Those machines send a few hundred Mbit/s, and the one client records at about 500, so that is probably its link.

## Three hundred one-core machines

[A second try](three-hundred-machines.md) found the causes of what follows.

They started by themselves in 28 s. Four streams of 2^28 jobs then ran, with 37 users. The base on 16 such machines was 124 jobs an hour for each core.

| Signals | Jobs an hour for each core | Seconds, p50 and p95 | What happened |
|---|---|---|---|
| 3 | | | The catalog stalled, and the benchmark stopped |
| 1 | 31.5 | 13.0, 20.4 | |
| 3 | 33.7 | 13.0, 18.9 | |
| 1 | 33.5 | 12.9, 17.6 | A node and a member were killed, and no job failed |

**The rate is 27% of the base, where the target is 85%.** Under load, jobs were spread over 16 to 128 nodes, moved 2 to 4 GB each, and took four to ten times their prediction. The edge's first pass, which must run on the holders, alone took 1 to 14 s.
In the last stream the median machine was 57% busy. The likely causes are that a signal of 64 pieces cannot lie on 300 nodes, so "like jobs" are not alike, and that every job waits for the same holders. No job used a cache in the sample that was read.
The probe was not run, so the machines' own fall is not allowed for.

**The stall** began about 85 s after the start. Commits took 7 to 16 s, the leader changed, and 11 nodes lost their leases. It ended when the jobs did, and did not come back in three more streams.
Its cause was not found. The members have one core, and may hold pieces that every job reads. Nodes' first rounds of collecting and mending files also fell in that minute.

So 300 were not clean, and 1,000 were not run. Nor was the mix on 300; on 16 it gave 1,569 jobs an hour.
By transposes the 16 nodes gave only 19.7 jobs an hour for each core, from five jobs, where version 0.2.0 had given 28.8 on other machines. That should be run again side by side.
