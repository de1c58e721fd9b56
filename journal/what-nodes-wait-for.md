# What nodes wait for

On 75 two-core machines, 2^33 voltages took 5 to 6 s, and a node was idle for nearly half of that. Nothing in a job's record said why.
[Placing threads](placing-threads.md) and [warm pages](warm-pages.md) have entries of their own.

## Measuring it

Each task now notes what it is doing, and a node charges each idle core to what its tasks wait for (`worker/timesheet.go`). Core-seconds of 150 cores, before any change here:

| Job | Seconds | Computing | Preempted | Reading | Fetching | Storing | Queued | Unassigned |
|---|---|---|---|---|---|---|---|---|
| DM 71, a node's first | 7.1 | 486 | 172 | 38 | 80 | 2 | 16 | 113 |
| DM 71 | 5.2 | 277 | 145 | 40 | 46 | 2 | 15 | 95 |
| DM 500 | 9.2 | 319 | 364 | 56 | 303 | 2 | 15 | 166 |
| A profile | 1.5 | 82 | 19 | 4 | 17 | 4 | 5 | 44 |

| Suspect | Found |
|---|---|
| Syncs | Nothing: 3 to 7 ms of a join's 300. |
| The driver | It ended about 5,000 tasks a second for the first 1.2 s. A decimate of 25 ms spent 35 to 60 ms more in its call. |
| The edge | Nine tenths of the decimates ended by 0.45 s. The rest, until 1.0 s, were the driver's neighbour's, which ran the driver's as well as its own. |
| Series | Every join called on the node that held the edge series, even if all its other tiles were local. |
| Rows | A task queued for a core only to begin its read, and then kept the core while the disk worked. |
| A profile's end | 256 reducers each asked 75 nodes. That took 0.4 to 0.6 s. |

## What each change gave

Three pinned two-core nodes in namespaces, behind 1,600 Mbit/s, with 343 million samples: the same stretch as on 75. The machine and its one disk were busy, and
with real writes the disk hid everything (3.5 to 3.9 s for every variant, results checked). So these builds slept in place of writing, and **their results were not checked.**
Reads were real. Medians of three in turn; single jobs differ by a fifth.

| Change | Seconds | Idle core-seconds |
|---|---|---|
| None | 3.98 | 8.8 |
| Only threads kept apart | 3.33 | 4.7 |
| Only no core before the first input, or after the last write | 3.47 | 6.3 |
| Both | 3.38 | 4.8 |
| Those, always lending the core during a read, and decimating 8 MiB a read | 3.07 | 3.9 |
| That, with 355 tasks and not 801 | 2.50 | 2.5 |

Sixteen such nodes on a quiet machine with 256-bit kernels, also without writes, were then idle for 3% of the job at DM 71. Decimating one batch a task took 4.38, 4.62 and 4.68 s
there, and four 4.55, 4.35 and 4.26. Keeping the fetched edge series, and fewer reducers, matter only on many nodes, and were not timed alone.

## Tried and left out

| Idea | Result |
|---|---|
| 2 ms a task in the sub-bands' arithmetic, to make the planner cut fewer ([diff](not-taken/price-of-a-tasks-start.diff)) | Tiny splits looked as dear as joins, and the ledger moved them onto their twins' node. A margin in `plan/cut.go` does the job. |
| Lending the core during every large read | A fold took 1.03 s against 0.90, in five jobs each. |
| Ten tasks on two cores, not six | On 16 nodes, DM 500 took 6.47, 6.14 and 6.24 s against 6.69, 6.22 and 6.67. With nine, DM 71 and a fold were unchanged. In the model, eight cost hogged jobs 3%. Worth a trial on real links. |
| Two fetches open at once, so that joins don't all get their series together | 7.31, 6.27 and 6.51 s against the same. |
| Joins of 2^24 samples | 2.19 s against 1.95, for their tail. |
| Banks of 640 or 1,280 series, for shorter blocks | 2.13 and 2.32 s, against 1.95 to 2.07. |

**Joins still wait for every decimate.** The response has a step at the band's edge, so what lies 2^27 samples off still adds about 4e-5 of a sample, by arithmetic. No join
can be finished without it. Nodes split meanwhile, which covers the wait unless decimating is slow. With eight disks at 100 MiB/s it took 2.4 to 3.2 s, but only because
two of them held both copies of one run. In the two jobs looked at, all other nodes had ended by 0.9 and 1.3 s.

Keeping a recording's edge series would save that, and one read of the input in three. It was not built. The series depends on the cut's factor and on the job's
view, blanks and levels, so it would have to be stored at the first step of 512, as 0.8% of the recording, and serve only plain jobs.

## Costs

Larger tasks balance less finely. The model, which has no limit on the driver, gave quiet jobs 5% more time for them, and those with hogs or slow disks up to 10%.
A decimate task holds up to 32 MiB, where it held 512 KiB.

## Wrong guesses

That syncs mattered. That the edge's wait was for a slow disk or for arithmetic.
