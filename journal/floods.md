# Floods, and where a busy cluster's time goes

**Problem.** One user's 70 jobs made the others' p95 3.3 times worse, and reads under jobs took 3 to 39 times as long as without ([sixty users](sixty-users-on-machines.md)).

A scratch build changed one setting every 30 s, and timed each wait inside the nodes. It ran on two clusters of 36 two-core machines, under `bench mixed --log2 25,27,29 --rate 0.6 --workers 32`.
Every flood phase had the same 19 or so arrivals, so its p95 is its worst job. Each row is one phase of 21 to 26 s, unless it gives a range. Differences under a fifth are noise.

## A flood

A job started when *some* node had under a second of earlier work. Some node nearly always has, such as one that holds none of the rows, so only memory held a flood back, and 20 to 38 of its jobs ran at once.
Their arithmetic obeyed its deadlines. Their joins, orders, fetches and commits did not.

| Admission | Jobs running | Others' p50 and p95, s | The flood's jobs in 25 s | p99 of reads and `list`, s |
|---|---|---|---|---|
| No flood, twice | | 0.50-0.58, 2.5-2.6 | | 0.11-0.12, 0.17 |
| As it was | 20 | 1.86, 4.3 | 39 | 0.59, 0.61 |
| The job's own nodes must have under 1 s of earlier work | 17 | 1.52, 4.6 | 43 | 0.48, 0.89 |
| the same, and a flood's tasks get two slots of six | 17 | 1.10, 3.9 | 42 | 0.44, 0.52 |
| the same 1 s, and a node starts none of them for 150 ms after another user's task | 18 | 1.63, 4.8 | 32 | 0.66, 0.93 |
| **Under 0.25 s,** twice | 3 | 0.97-1.05, 3.3 | 48-49 | 0.34-0.37, 0.38-0.44 |
| the same, with two slots | 4 | 0.96, 3.3 | 47 | 0.24, 0.62 |
| One job of a flood at a time | 2 | 0.72, 3.3 | 33 | 0.29, 0.44 |
| the same, with the 150 ms | 1 | 0.64, 2.9 | 30 | 0.35, 0.50 |
| the same, with the catalog's nodes spared instead | 2 | 0.77, 3.9 | 30 | 0.18, 0.18 |

The first guess was that asking the question of the job's own nodes would be enough. It was not: what jobs report is their tasks' priced work, which for these folds is a small part of the time that they take, so a second of it is a dozen jobs.

At 0.25 s the flood itself ran fastest, and the others' median halved. One at a time gives the others another quarter, for a third of the flood's rate, and leaves the machines half idle when nobody else is there. It was not taken.

But 0.25 s for everybody cost a fifth of the jobs an hour at full load: 17,900 against 22,300, and 16,400 at 0.12 s. Many users' narrow jobs need each other to fill the gaps.
**So the short horizon counts only the job's own user's work,** and the long one stays as it was. A job that waits for its own user holds up nobody else.
With a fixed 0.25 s, one user's four narrow jobs on 32 idle nodes ran two at a time, each waiting for the rows that the others would send over their whole lives. So a job may also wait half its own time.
In `BenchmarkTraffic` mixed traffic is unchanged, and one user alone with 40 jobs loses 12% at 2^26, 1% at 2^30 and nothing at 2^33.

Tasks that must run where their rows are had a deadline from their own stage's length alone, so every first pass of a flood went before other users' jobs. They now get their stage's share of the job's whole allowance.
That was on in all but the first two rows. This flood has no such stage, so it has only a unit test.

On 75 machines, with the whole mix, one run each. The builds also differ in how short signals are stored and cached, and in the price of work, so only the table above says what admission gains alone.

| | Target | Before | After |
|---|---|---|---|
| The others' p50 and p95 in a flood, s | | 3.1, 6.0 | 1.8, 3.7 |
| That p95 over the steady one | 1.25 | 3.3 | **1.5** |
| The steady p95, s | 1.9 | 1.8 | **2.4** |
| Jobs an hour over version 0.2.0's | 3 | 2.4 | **2.8** |
| p99 of reads, `list` and acknowledgements over quiet: steady | 3 | 2.7, 4.1, 2.4 | 3.0, **5.5**, 2.7 |
| In bursts | 3 | 9.6, 15, 9.7 | **6.1, 7.0, 3.9** |
| At full load | 3 | 27, 39, 22 | **13, 16, 6.8** |

The steady p95 was worse, with the same median, and that flatters the ratio: over the earlier 1.8 s it is 2.0. An earlier run had given 2.2 s, so it may be noise.

## Commits to one name

A result's top page holds its version's number, for lost+found, so a commit that loses the race for a name must write its manifest again. Reusing the manifest was therefore not possible.
A loser now takes a place in its user's line in the catalog, which also covers races for a quota. Twenty-four commits to one name took 47 tries, against 127 to 135.
The line is only advice: a newcomer tries once without it, and a place that holds it up for 3 s is lost.
At first a standstill sent the whole line back to racing. With 130 in line on one-core machines, that starved the catalog for 50 s.

## Reads and `list`

Milliseconds at the median node, as p50 and p99.

| Wait | Steady | Full load |
|---|---|---|
| A call to the catalog | 9, 67 | **93, 379** |
| Fetching a read's rows from their holder | 5, 20 | 12, 44 |
| of which at the holder's disk | 1, 6 | 2, 24 |
| TCP's round trip | 8, 41 | 11, 44 |
| A sleeping goroutine's lateness | 0, 5 | 1, 26 |
| Go's run queues | 0, 3 | 0, 8 |
| Stopping the world | 0, 8 | 1, 25 |
| A whole read, and a `list`, at the client | 25, 110 and 28, 165 | 167, 491 and 384, 1,050 |

It is the catalog. Queues in sockets had been the guess, but a round trip hardly grew. A catalog read passes through the caller, the leader, a majority of followers and back, waits for any commit before it, and wakes several threads at each.
At full load about four of a node's threads were waiting for its two cores, and the hosts kept back another 0.23 of a core. The leader's member used only 0.4 of one.

| At full load | Jobs an hour | Catalog, p50 and p99 | p99 of reads and `list`, s |
|---|---|---|---|
| Unchanged | 22,300 | 93, 379 | 0.49, 1.05 |
| A horizon of 1 s on the job's nodes, with CUBIC for BBR | 22,200 | 76, 303 | 0.48, 0.86 |
| with four slots for six instead | 21,200 | 56, 257 | 0.39, 0.79 |
| with the catalog's nodes spared instead | 19,900 | 50, 318 | 0.69, 1.00 |
| A horizon of 0.25 s, and members at nice -20 | 17,900 | 38, 198 | 0.31, 0.44 |
| 0.12 s | 16,400 | 28, 126 | 0.25, 0.42 |

Only leaving the machines emptier brought the tail down, and it costs jobs. None of these was kept. `list` now makes its first two calls together.
What is left is to serve a read with no call to the catalog, which needs a lease on a version's record that a drop or an embargo can recall. That was not built.

## Planning many DMs

Each of the planner's dozen programs walked every channel of every result again, to group them and to find their frames. A recipe now keeps both. On a shared machine, one run each, 64 DMs of 4,096 channels
took 0.99 s against 2.8 as profiles, and 0.05 against 0.30 as voltages. A submission also read the catalog once for each result's name, all at once, and now reads them in one call.
The 7 to 11 s that had been seen for 1,000 DMs was not reproduced: on 16 channels, `--explain` took 0.2 to 1.4 s before these changes.

## Slow disks

The guess was that the scheduler is slow to move a first pass to its rows' other holder. With disk reads added to the simulation of machines, 70 nodes and a tenth of the disks at 5 to 50 MB/s,
that pass ended at 1.8 to 2.0 s against 1.2, and the job took 1.15 to 1.35 times as long. So that was wrong, and nothing was changed.

Timelines of three jobs of 2^33 on 75 machines then showed two causes. Seven consecutive nodes had disks of 100 MiB/s, and the jobs took 16.0 to 16.5 s against 5.6. Neither is mended.

- **Both holders of one run were slow.** The other nodes ended the first pass at 0.9 to 1.6 s, and those two at 3.2 to 5.7. No scheduler can read those rows sooner, but they also ran spare attempts at each other's tasks, and splits, on the same disks.
- **Slow nodes keep their joins.** In the two jobs that stayed at the rows, the others ended at 9.9 and 10.5 s, and the slow nodes were still starting joins at 15 s. A join's series are on its node, so a thief must fetch them.
  The likely fault is that `takeFarEnd` takes a slow node to be slow to send as well, up to three times, which a slow disk is not. Timing a task's writing apart from the rest would tell the two apart.
