# Who runs which task

**Problem.** Some nodes are slow, the picture of which is stale, and a stage ends with its last task. All figures are
from simulation.

## Pulling, not dealing

`TestSlowNodesDoNotSetTheTime` runs four stages of 16 tasks a node, with a tenth of the nodes at a third of their speed.
It has no network. A quiet cluster takes 6.4 s, and perfect sharing would take 6.86 s.

| Policy | Seconds |
|---|---|
| equal shares | 19.2 |
| pulling | 7.5 |
| pulling, and second attempts at late tasks | 7.3 |

The first and last rows are the same on 20, 80 and 1,000 nodes; the middle one was run on 20. Second attempts gain
little at triple load. They are there for nodes that are far slower, or stuck.

## When to take a task from its data

At first any free node took any task. The planner's simulation, which has links and disks, showed that a node could take
a task whose data needed longer to move than its holder needed to reach it. That was with a stand-in for the blocks
method that kept 8 bytes a sample between two passes. It also showed a packed signal's holders taking most of the first
pass, and then choking on the second.

| Option | Result | Fate |
|---|---|---|
| Pin a whole stage when moving costs three times the work | does nothing for a spread, and cannot relieve a stuck holder | commit "Check the cost model against a task-by-task simulation"; removed |
| Steal only if the holder's backlog outlasts the transfer, and give holders a quota | packed 2^30 on 75 nodes: about 3.2 s against 8.6 s | commit "Let the planner advise the scheduler on stealing" |
| The backlog rule alone | see below | kept |

The real blocks method turned out to read its rows twice and keep almost nothing, so the quota had no case left and was
removed. With a stand-in of that shape the backlog rule is worth much less. Over the blocks cases of the grid
(`-greedy` turns it off), greedy stealing took from 0.94 to 1.09 times as long, with a median of 1.00. The rule gained
most on folded jobs, whose rows are dear to move and cheap to process. It was kept for those, and because it steals from
the longest backlog first.

A holder's pace is its measured one, or the age of its oldest attempt if that is worse. So a stuck holder loses its tasks
however dear they are to move.

That rule failed on slow links, and [measured times](measured-scheduling.md) replaced it. Evicting a slow holder is in
[slow-holders](slow-holders.md).

## Dealing and moving tasks, as built

A task runs where its rows are, unless it would end sooner on a free node. The driver times each node and link as the
job goes, and lets six tasks' rows leave one node at a time.

A task is ready when the tasks that it needs have finished, so stages overlap. Tasks that lie along the signal are dealt in
**stretches**. Where a recording is stored in runs, each run's two holders compute its two copies, so no rows move, and a slow
node keeps only the middle of its own. Otherwise each node gets one unbroken part, in proportion to its speed.
Only the series within a sweep of a stretch's ends cross the network. Where a neighbour's rows are fewer bytes than the series wanted of them, a node splits those too: a **duplicate**. A node joins as soon as it can, and frees series once
their joins have finished, so it holds about two sweeps of them at any length. Other tasks go to the nodes that store their
rows, or to whichever is free.

That deal is only a start. The driver keeps a **ledger** (`job/ledger`) of what each node's processors, disks and link have left to do, for its own tasks and in
sending rows and series to others. Beside its loop, it repeatedly makes whichever move most lowers the latest finish, and picks which copy of the rows each task reads.
A late node's series may be made again elsewhere, if that costs less than sending them. Speeds come from the time that tasks spend on, or waiting for, their own node's cores and disks.

A holder sends rows to only enough tasks at once to keep its link busy. Free nodes repeat the running tasks of slow ones, unless those would have to send them much, and the first to finish counts.
Slow disks serve no split until they have decimated. A task queues for a core once its first input has arrived, and computes on a processor of its own.
Tiles that do not fit in memory go to disk, so a running job never waits for memory.

Only one of two twins checks its arithmetic and the seals of its series, and twins that differ fail the self-check.
For fine channels whose sums are much smaller than the samples, each stored piece gets its own task, which runs where the piece is and fetches only its halo.
A search in the recording's own channels, with a sweep so long that its series are exchanged, makes its power channel by channel, and so must hold it.
