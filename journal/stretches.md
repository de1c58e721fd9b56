# Stretches: scheduling without barriers

## The problem

The scheduler opened one stage at a time, and kept every tile until the commit. Sub-bands cannot run that way: their series
are 7.5 bytes a sample, so the whole signal would be held at the barrier, and a join that ran anywhere would fetch all of
them. A 2^28 job by sub-bands on the old workers, which fetched whole tiles, grew to about 30 GB a node.

Three other faults were in the same code. A worker killed half way through 2^33 samples cost 42 s against 15, because the
commit copied its twins from a few nodes. `Laggard` evicted healthy nodes. And the fence could stop a driver between its
commit and its timeline, in 9 jobs of 941.

## The design

A prototype simulated four designs, and this is its winner. Its p95 for 60 users on 75 nodes was 4.9 s, against 6.4 for
handing out tasks one by one. With hogs and kills it was 5.5 s, and 8.3 without stealing.

- **Readiness.** A task waits for one task at a time: the last that it lacks. A count of missing needs would cost n² in an exchange.
- **Only series are freed.** Freeing every tile would turn one lost task of a transpose into a whole stage, and that into the
  stage before. So tiles are freed only where they pass from one `Along` stage to neighbours in another.
- **No deadlock on memory.** Joins go before splits, which by itself bounds a node to about two sweeps. The exception is while
  joins wait for the edge, so only then are splits held back. The earliest unfinished stage never is.
- **Twins** are tasks i and n + i, on an axis of twice the length, so an unbroken stretch never has both.
- **Lost copies.** Twins are recomputed, since their other copies lie on one or two nodes. Sent copies are copied: they are
  scattered, and each would take a whole sweep of splits to recompute. Both happen beside the job's other work.
- **Orders** list holders as runs. One that would pass 256 bytes is left out, and the worker asks once for each stage.
- **Eviction** now rests on single attempts that have waited four times too long, on two nodes. The old rule added up
  the time for which any attempts waited, which at a busy bottleneck is all of it.

## Measured

These are from the package's simulations, with the real scheduler. Ideal is all the work over all the capacity.

| Case | Result |
|---|---|
| 75 and 1,000 even nodes, a sweep of a sixth of a stretch | 1.014 and 1.006 times ideal; 5.7% and 4.6% of the series moved |
| A tenth of 20 and 1,000 nodes at a third of the speed | 1.014 and 1.052 times ideal |
| One of 75 nodes lost at 2%, 50% and 95%, with its twins | 8.13, 8.08 and 8.16 s against 7.87 |
| Transposes, a tenth slow in processor, link or disk | 1.03 to 1.11 times quiet |
| The scheduler's own time, at a million tasks on 75 and 1,000 nodes | 5 and 18 µs a task, on an overloaded machine |

The planner left room for one task a core, where a worker runs two a core and two more, and it did not count the earlier
tiles that a later stage pushes out. With both mended, a transpose of 2^26 samples on four nodes of 192 MiB was predicted
to spill 520 MiB, and spilled 510. `--explain` of 4,096 channels took 0.15, 0.21 and 0.82 s for 4, 16 and 64 DMs.

## What failed

- **Timing a node by its attempts' shares of it.** Cores serve tasks in turn, so a slow node's first results look quick. With
  a tenth of the nodes slow from the start, a job took 1.37 times quiet. Busy time over finished work gave 1.09.
- **Expecting an overdue task to need half as long again.** With nodes slowed in mid-job, 1.28 times quiet. As long again gave 1.06 to 1.11.
- **Spare attempts that ignored the memory window.** They kept relieving a stuck node of its splits, which let it start more.
  One node held 215 tasks' series for a sweep of 20.
- **Passing over a stage's last tasks on busy nodes.** The rule is for slow nodes, but it counted running splits too. On a real
  cluster the one edge task waited 0.38 s, until all the splits had started. No simulation showed it, since their nodes had few slots.

## What was given up

The old scheduler metered the links of a packed signal's holders, at the price of a message for each task, and let them compute
whatever they could not send. A stretch crosses all the holders' batches, so a holder has only a third of its own. In simulation, 2^30
samples on three pairs of holders now take the links' time: 3.75 s at 200 MB/s and 27.9 s at 25 MB/s, with both copies computed. Tasks that
followed their rows could have reached 2.4 and 3.8 s. Longer runs of a recording on one node would win that back.

Each task is still one call from the driver. That has not been measured at 1,000 machines, where orders may need batching.

[On 75 machines](sub-bands-on-75-machines.md), folds were given tasks that follow their rows, and thefts proved much dearer than in simulation.
[Stretches at the rows](stretches-at-the-rows.md) won back what was given up.
