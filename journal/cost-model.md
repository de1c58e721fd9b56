# The cost model

**Problem.** Choose a method, a placement, a width and a task count from a picture of the cluster that is always
somewhat wrong, in under 10 ms at 1,000 nodes.

Nearly every figure here is from simulation; calibration.md and planner-grid.md have later, real ones. The overhead
constants (`internal/job/plan/price.go`) are guesses. Timings are from a shared 32-core machine.

## The model

A stage costs its slowest node's scarcest resource, plus the other resources divided by the number of waves of tasks,
plus half of a slow task, plus overheads for each node, task, request, tile and file. Shares follow speed because tasks
are pulled. Each plan is priced as reported, with other jobs sharing its nodes, and with a tenth of its nodes hogged and
a slower wire. The last is the score. Pricing each task instead was not an option: the simulation that does so takes
seconds for the 75-node grid.

## Measuring a node

- Busy time cannot tell double load from triple, and the test kernel has no `/proc/schedstat`. So the machine's run
  queue, less its busy cores, is laid on the cores that are full. With four hog threads on two pinned cores the monitor
  read a share of 0.24 to 0.25 (truth 0.33), and 1.00 on the neighbouring cores. A disk hog read 0.41 to 0.60.
- One transfer's rate falls with the number in flight, so the meter multiplies it by the mean number in flight. That
  reads low when the other end is the limit, and so the upper quartile of twelve samples is used.
- A reading costs 0.35 ms and is taken once a second when idle.

## What the simulation showed

`go test ./internal/job/plan -run Simulation -v -grid 16` runs each choice task by task through the real scheduler, on
two-core nodes with 160 MiB/s links and 250 MB/s disks. Its programs are stand-ins with the real methods' stages. It
shares the model's overhead constants, so it checks structure only.

| Guess | What happened | Change |
|---|---|---|
| Second copies land evenly | A slip in the simulation sent every node's copy to the same node at once: 1.32 s against 0.88 s | none here, but writers must not rotate in step |
| A slow disk only slows its own tasks | It also takes second copies: with three hogged nodes the last stage set the time | the plan names slow disks to avoid |
| A move's expected time can stand beside a job's worst | Rebalance won for a signal used once | worst against worst, and no rebalance without an earlier use |
| A task's rows are on one node | A task longer than a stored piece finds only one there: predicted 2.08 s, took 6.28 s | priced; the planner now cuts finer, and it took 2.23 s |
| Holders should always compute too | Their second copies share the link that everyone waits for: packed blocks at 2^30 on 75 nodes took 5.36 s | "spread apart": 3.54 s |
| Blocks keep their spectra between passes | The real method reads its rows twice instead | the remedies built for that were removed (journal/scheduling.md) |

## Planning time

Searching widths upwards with Go's `min` and `max` took 13 to 22 ms for large jobs on 1,000 nodes. Searching downwards
until the score is clearly worse, with plain comparisons, takes 5 to 10 ms (load average 39). The real programs add the
cost of building 15 to 28 cuts. With them, one measurement before the last speed-up gave 6 ms at 2^26, 11 ms at 2^30 and
18 ms at 2^33, of which 3, 5 and 13 ms were building. So the 10 ms goal is missed for large jobs.

## Against a real cluster

Four pinned nodes on one machine under heavy outside load, storing to tmpfs, blocks at 2^26, five jobs in a row: they
took 0.27, 0.25, 0.21, 0.22 and 0.21 s, and the predictions were 1.37, 0.56, 0.38, 0.34 and 0.41 s. The first rests on
the assumed disk rate. The later ones are still 1.5 to 2.3 times too long, which misses the goal of 25%. In a second
run (load average 44), jobs 3 to 8 took from 0.26 to 0.53 s against predictions of 0.45 to 0.62 s, so the noise is as
large as the error. It needs measuring on a quiet machine. One suspect is that on tmpfs the learnt disk time is processor
time, and is counted twice.

That run also showed a node learning a wire rate of 23 to 42 MB/s over loopback, in jobs that fetch almost nothing. A
sample now needs 2 MiB in flight, not merely 2 MiB moved; only a unit test has checked that. A node that only ever
fetches from a few overloaded holders can still learn too low a rate, until its link's counters show more.

## The grid

"Paired" and "scattered" signals have first copies on three nodes. "Holders hogged" puts those three at triple processor
and disk load. In "hogs moved" the planner saw the hogs on two other nodes, so its first prediction is bound to be low,
and it revises between stages. The best forced plan is the best of stay and three widths, planned from the truth.
Rebalance is not simulated. The planner's losses are the rows above 1.10 in the last column. On 75 nodes three
predictions at 2^26 with hogged holders miss by more than 25%, so that grid fails the test's limits.

### 16 nodes

| Size | Signal | Method | Load | Plan | Tasks | Predicted s | Simulated s | Predicted / simulated | Simulated / best forced |
|---|---|---|---|---|---|---|---|---|---|
| 2^26 | even 8-bit | transpose | quiet | stay 16 | 256 | 0.80 | 0.82 | 0.98 | 1.00 |
| 2^26 | even 8-bit | transpose | holders hogged | stay 16 | 256 | 0.96 | 0.93 | 1.03 | 1.00 |
| 2^26 | even 8-bit | transpose | hogs moved | stay 16 | 256 | 0.96 | 0.93 | 1.03 | 1.00 |
| 2^26 | paired 8-bit | transpose | quiet | spread 16 | 256 | 0.92 | 0.93 | 0.99 | 1.00 |
| 2^26 | paired 8-bit | transpose | holders hogged | spread 16 | 256 | 1.14 | 1.06 | 1.08 | 1.00 |
| 2^26 | paired 8-bit | transpose | hogs moved | spread 16 | 256 | 0.98 | 1.06 | 0.93 | 1.00 |
| 2^26 | paired float32 | transpose | quiet | spread 16 | 256 | 1.37 | 1.37 | 1.00 | 1.00 |
| 2^26 | paired float32 | transpose | holders hogged | spread 16 | 256 | 1.82 | 1.75 | 1.04 | 1.00 |
| 2^26 | paired float32 | transpose | hogs moved | spread 16 | 256 | 1.43 | 1.75 | 0.82 | 1.00 |
| 2^26 | scattered 8-bit | transpose | quiet | spread 16 | 256 | 0.87 | 1.03 | 0.85 | 1.00 |
| 2^26 | scattered 8-bit | transpose | holders hogged | spread 16 | 256 | 1.04 | 1.11 | 0.93 | 1.00 |
| 2^26 | scattered 8-bit | transpose | hogs moved | spread 16 | 256 | 0.93 | 1.11 | 0.83 | 1.00 |
| 2^26 | even 8-bit | blocks | quiet | stay 16 | 512 | 0.36 | 0.36 | 1.02 | 1.00 |
| 2^26 | even 8-bit | blocks | holders hogged | stay 16 | 512 | 0.44 | 0.46 | 0.96 | 1.00 |
| 2^26 | even 8-bit | blocks | hogs moved | stay 16 | 512 | 0.43 | 0.46 | 0.95 | 1.00 |
| 2^26 | paired 8-bit | blocks | quiet | spread 16 | 256 | 0.40 | 0.39 | 1.03 | 1.00 |
| 2^26 | paired 8-bit | blocks | holders hogged | spread 10 | 256 | 0.52 | 0.53 | 0.99 | 1.07 |
| 2^26 | paired 8-bit | blocks | hogs moved | spread 16 | 512 | 0.43 | 0.49 | 0.88 | 1.00 |
| 2^26 | paired float32 folded | blocks | quiet | stay 6 | 128 | 0.23 | 0.25 | 0.94 | 1.00 |
| 2^26 | paired float32 folded | blocks | holders hogged | stay 6 | 128 | 0.35 | 0.45 | 0.78 | 1.14 |
| 2^26 | paired float32 folded | blocks | hogs moved | stay 6 | 128 | 0.23 | 0.45 | 0.52 | 1.14 |
| 2^28 | even 8-bit | transpose | quiet | stay 16 | 512 | 2.84 | 3.06 | 0.93 | 1.00 |
| 2^28 | even 8-bit | transpose | holders hogged | stay 16 | 512 | 3.23 | 3.44 | 0.94 | 1.00 |
| 2^28 | even 8-bit | transpose | hogs moved | stay 16 | 512 | 3.11 | 3.44 | 0.91 | 1.00 |
| 2^28 | paired 8-bit | transpose | quiet | spread 16 | 512 | 3.22 | 3.45 | 0.94 | 1.00 |
| 2^28 | paired 8-bit | transpose | holders hogged | spread 16 | 512 | 3.89 | 4.01 | 0.97 | 1.00 |
| 2^28 | paired 8-bit | transpose | hogs moved | spread 16 | 512 | 3.43 | 4.01 | 0.85 | 1.00 |
| 2^28 | paired float32 | transpose | quiet | spread 16 | 512 | 5.02 | 5.22 | 0.96 | 1.00 |
| 2^28 | paired float32 | transpose | holders hogged | spread 16 | 512 | 6.57 | 6.68 | 0.98 | 1.00 |
| 2^28 | paired float32 | transpose | hogs moved | spread 16 | 512 | 5.22 | 6.68 | 0.78 | 1.00 |
| 2^28 | scattered 8-bit | transpose | quiet | stay 16 | 512 | 2.90 | 3.23 | 0.90 | 1.00 |
| 2^28 | scattered 8-bit | transpose | holders hogged | stay 16 | 512 | 3.43 | 3.62 | 0.95 | 1.00 |
| 2^28 | scattered 8-bit | transpose | hogs moved | stay 16 | 512 | 3.19 | 3.62 | 0.88 | 1.00 |
| 2^28 | even 8-bit | blocks | quiet | stay 16 | 1024 | 1.28 | 1.26 | 1.02 | 1.00 |
| 2^28 | even 8-bit | blocks | holders hogged | stay 16 | 1024 | 1.55 | 1.58 | 0.98 | 1.00 |
| 2^28 | even 8-bit | blocks | hogs moved | stay 16 | 1024 | 1.44 | 1.58 | 0.91 | 1.00 |
| 2^28 | paired 8-bit | blocks | quiet | spread 16 | 512 | 1.40 | 1.41 | 0.99 | 1.00 |
| 2^28 | paired 8-bit | blocks | holders hogged | spread 16 | 512 | 1.69 | 1.72 | 0.98 | 1.00 |
| 2^28 | paired 8-bit | blocks | hogs moved | spread 16 | 512 | 1.54 | 1.72 | 0.90 | 1.00 |
| 2^28 | paired float32 folded | blocks | quiet | stay 6 | 256 | 0.80 | 0.89 | 0.90 | 1.00 |
| 2^28 | paired float32 folded | blocks | holders hogged | stay 6 | 256 | 1.20 | 1.44 | 0.83 | 1.05 |
| 2^28 | paired float32 folded | blocks | hogs moved | stay 6 | 256 | 0.80 | 1.44 | 0.56 | 1.05 |
| 2^30 | even 8-bit | transpose | quiet | stay 16 | 1024 | 10.67 | 11.84 | 0.90 | 1.00 |
| 2^30 | even 8-bit | transpose | holders hogged | stay 16 | 1024 | 11.99 | 12.87 | 0.93 | 1.00 |
| 2^30 | even 8-bit | transpose | hogs moved | stay 16 | 1024 | 11.54 | 12.87 | 0.90 | 1.00 |
| 2^30 | paired 8-bit | transpose | quiet | spread 16 | 1024 | 12.17 | 13.33 | 0.91 | 1.00 |
| 2^30 | paired 8-bit | transpose | holders hogged | spread 16 | 1024 | 14.57 | 15.33 | 0.95 | 1.00 |
| 2^30 | paired 8-bit | transpose | hogs moved | spread 16 | 1024 | 12.90 | 15.33 | 0.84 | 1.00 |
| 2^30 | paired float32 | transpose | quiet | spread 16 | 512 | 19.48 | 20.25 | 0.96 | 1.00 |
| 2^30 | paired float32 | transpose | holders hogged | spread 16 | 512 | 25.47 | 26.10 | 0.98 | 1.00 |
| 2^30 | paired float32 | transpose | hogs moved | spread 16 | 1024 | 20.02 | 25.97 | 0.77 | 0.99 |
| 2^30 | scattered 8-bit | transpose | quiet | stay 16 | 1024 | 10.80 | 13.27 | 0.81 | 1.00 |
| 2^30 | scattered 8-bit | transpose | holders hogged | stay 16 | 1024 | 12.75 | 14.76 | 0.86 | 1.00 |
| 2^30 | scattered 8-bit | transpose | hogs moved | stay 16 | 1024 | 11.78 | 14.76 | 0.80 | 1.00 |
| 2^30 | even 8-bit | blocks | quiet | stay 16 | 1024 | 4.85 | 4.98 | 0.97 | 1.00 |
| 2^30 | even 8-bit | blocks | holders hogged | stay 16 | 1024 | 5.75 | 5.76 | 1.00 | 1.00 |
| 2^30 | even 8-bit | blocks | hogs moved | stay 16 | 1024 | 5.43 | 5.76 | 0.94 | 1.00 |
| 2^30 | paired 8-bit | blocks | quiet | spread 16 | 512 | 5.41 | 5.36 | 1.01 | 1.00 |
| 2^30 | paired 8-bit | blocks | holders hogged | spread 16 | 512 | 6.54 | 6.71 | 0.97 | 1.00 |
| 2^30 | paired 8-bit | blocks | hogs moved | spread 16 | 512 | 5.97 | 6.71 | 0.89 | 1.00 |
| 2^30 | paired float32 folded | blocks | quiet | stay 6 | 1024 | 3.07 | 3.26 | 0.94 | 1.00 |
| 2^30 | paired float32 folded | blocks | holders hogged | stay 6 | 1024 | 4.58 | 5.19 | 0.88 | 1.00 |
| 2^30 | paired float32 folded | blocks | hogs moved | stay 6 | 1024 | 3.07 | 5.19 | 0.59 | 1.00 |

### 75 nodes

| Size | Signal | Method | Load | Plan | Tasks | Predicted s | Simulated s | Predicted / simulated | Simulated / best forced |
|---|---|---|---|---|---|---|---|---|---|
| 2^26 | even 8-bit | transpose | quiet | spread 75 | 256 | 0.41 | 0.35 | 1.15 | 1.00 |
| 2^26 | even 8-bit | transpose | holders hogged | spread 72 | 256 | 0.41 | 0.37 | 1.11 | 0.88 |
| 2^26 | even 8-bit | transpose | hogs moved | spread 73 | 256 | 0.41 | 0.37 | 1.11 | 0.88 |
| 2^26 | paired 8-bit | transpose | quiet | spread 75 | 256 | 0.52 | 0.47 | 1.12 | 1.00 |
| 2^26 | paired 8-bit | transpose | holders hogged | spread 72 | 256 | 0.67 | 0.52 | 1.29 | 0.92 |
| 2^26 | paired 8-bit | transpose | hogs moved | spread 73 | 256 | 0.53 | 0.52 | 1.01 | 0.92 |
| 2^26 | paired float32 | transpose | quiet | spread 75 | 256 | 1.00 | 0.93 | 1.07 | 1.00 |
| 2^26 | paired float32 | transpose | holders hogged | spread 72 | 256 | 1.37 | 1.23 | 1.11 | 0.96 |
| 2^26 | paired float32 | transpose | hogs moved | spread 73 | 256 | 1.00 | 1.23 | 0.81 | 0.96 |
| 2^26 | scattered 8-bit | transpose | quiet | spread 75 | 256 | 0.41 | 0.35 | 1.15 | 1.00 |
| 2^26 | scattered 8-bit | transpose | holders hogged | spread 72 | 256 | 0.51 | 0.37 | 1.38 | 0.88 |
| 2^26 | scattered 8-bit | transpose | hogs moved | spread 73 | 256 | 0.41 | 0.37 | 1.11 | 0.88 |
| 2^26 | even 8-bit | blocks | quiet | spread 49 | 512 | 0.16 | 0.17 | 0.97 | 1.06 |
| 2^26 | even 8-bit | blocks | holders hogged | spread 49 | 512 | 0.16 | 0.18 | 0.90 | 0.87 |
| 2^26 | even 8-bit | blocks | hogs moved | spread 49 | 512 | 0.16 | 0.18 | 0.91 | 0.87 |
| 2^26 | paired 8-bit | blocks | quiet | spread 32 | 512 | 0.21 | 0.27 | 0.79 | 0.98 |
| 2^26 | paired 8-bit | blocks | holders hogged | spread 32 | 512 | 0.24 | 0.33 | 0.71 | 1.01 |
| 2^26 | paired 8-bit | blocks | hogs moved | spread 32 | 512 | 0.21 | 0.32 | 0.66 | 0.96 |
| 2^26 | paired float32 folded | blocks | quiet | stay 6 | 128 | 0.23 | 0.25 | 0.93 | 1.00 |
| 2^26 | paired float32 folded | blocks | holders hogged | stay 6 | 128 | 0.35 | 0.45 | 0.78 | 1.05 |
| 2^26 | paired float32 folded | blocks | hogs moved | stay 6 | 128 | 0.23 | 0.45 | 0.51 | 1.05 |
| 2^28 | even 8-bit | transpose | quiet | spread 75 | 512 | 0.94 | 0.92 | 1.02 | 1.07 |
| 2^28 | even 8-bit | transpose | holders hogged | spread 72 | 512 | 1.07 | 0.99 | 1.08 | 1.05 |
| 2^28 | even 8-bit | transpose | hogs moved | spread 73 | 512 | 0.95 | 0.99 | 0.96 | 1.05 |
| 2^28 | paired 8-bit | transpose | quiet | spread 75 | 512 | 1.51 | 1.44 | 1.05 | 1.00 |
| 2^28 | paired 8-bit | transpose | holders hogged | spread 72 | 512 | 1.91 | 1.84 | 1.04 | 1.02 |
| 2^28 | paired 8-bit | transpose | hogs moved | spread 73 | 512 | 1.52 | 1.84 | 0.83 | 1.02 |
| 2^28 | paired float32 | transpose | quiet | spread 75 | 512 | 3.39 | 3.29 | 1.03 | 1.00 |
| 2^28 | paired float32 | transpose | holders hogged | spread 72 | 512 | 4.71 | 4.62 | 1.02 | 1.01 |
| 2^28 | paired float32 | transpose | hogs moved | spread 73 | 512 | 3.41 | 4.64 | 0.73 | 1.01 |
| 2^28 | scattered 8-bit | transpose | quiet | spread 75 | 512 | 1.11 | 0.97 | 1.14 | 1.00 |
| 2^28 | scattered 8-bit | transpose | holders hogged | spread 72 | 512 | 1.23 | 1.12 | 1.09 | 1.03 |
| 2^28 | scattered 8-bit | transpose | hogs moved | spread 73 | 512 | 1.13 | 1.12 | 1.01 | 1.03 |
| 2^28 | even 8-bit | blocks | quiet | stay 71 | 1024 | 0.36 | 0.44 | 0.82 | 1.05 |
| 2^28 | even 8-bit | blocks | holders hogged | stay 71 | 1024 | 0.39 | 0.49 | 0.79 | 1.01 |
| 2^28 | even 8-bit | blocks | hogs moved | stay 71 | 1024 | 0.37 | 0.49 | 0.75 | 1.01 |
| 2^28 | paired 8-bit | blocks | quiet | spread 32 | 1024 | 0.69 | 0.82 | 0.84 | 1.06 |
| 2^28 | paired 8-bit | blocks | holders hogged | spread 32 | 1024 | 0.75 | 0.91 | 0.82 | 1.05 |
| 2^28 | paired 8-bit | blocks | hogs moved | spread 32 | 1024 | 0.69 | 0.91 | 0.76 | 1.05 |
| 2^28 | paired float32 folded | blocks | quiet | stay 6 | 256 | 0.79 | 0.88 | 0.90 | 1.00 |
| 2^28 | paired float32 folded | blocks | holders hogged | stay 6 | 256 | 1.20 | 1.50 | 0.80 | 1.00 |
| 2^28 | paired float32 folded | blocks | hogs moved | stay 6 | 256 | 0.79 | 1.50 | 0.53 | 1.00 |
| 2^30 | even 8-bit | transpose | quiet | stay 75 | 1024 | 2.95 | 3.00 | 0.98 | 1.00 |
| 2^30 | even 8-bit | transpose | holders hogged | stay 75 | 1024 | 3.08 | 3.25 | 0.95 | 1.00 |
| 2^30 | even 8-bit | transpose | hogs moved | stay 75 | 1024 | 3.06 | 3.25 | 0.94 | 1.00 |
| 2^30 | paired 8-bit | transpose | quiet | spread 75 | 1024 | 5.17 | 5.26 | 0.98 | 1.00 |
| 2^30 | paired 8-bit | transpose | holders hogged | spread 72 | 1024 | 6.58 | 6.70 | 0.98 | 1.01 |
| 2^30 | paired 8-bit | transpose | hogs moved | spread 73 | 1024 | 5.22 | 6.76 | 0.77 | 1.01 |
| 2^30 | paired float32 | transpose | quiet | spread 75 | 1024 | 12.64 | 12.68 | 1.00 | 1.00 |
| 2^30 | paired float32 | transpose | holders hogged | spread 72 | 1024 | 17.72 | 18.05 | 0.98 | 1.01 |
| 2^30 | paired float32 | transpose | hogs moved | spread 73 | 1024 | 12.69 | 17.90 | 0.71 | 1.00 |
| 2^30 | scattered 8-bit | transpose | quiet | stay 73 | 1024 | 3.17 | 3.50 | 0.91 | 1.08 |
| 2^30 | scattered 8-bit | transpose | holders hogged | spread 72 | 1024 | 3.40 | 4.21 | 0.81 | 1.00 |
| 2^30 | scattered 8-bit | transpose | hogs moved | stay 73 | 1024 | 3.27 | 4.23 | 0.77 | 1.00 |
| 2^30 | even 8-bit | blocks | quiet | stay 75 | 2048 | 1.17 | 1.29 | 0.91 | 1.00 |
| 2^30 | even 8-bit | blocks | holders hogged | stay 75 | 2048 | 1.22 | 1.36 | 0.90 | 1.00 |
| 2^30 | even 8-bit | blocks | hogs moved | stay 75 | 2048 | 1.21 | 1.36 | 0.89 | 1.00 |
| 2^30 | paired 8-bit | blocks | quiet | spread 32 | 1024 | 2.61 | 3.04 | 0.86 | 1.01 |
| 2^30 | paired 8-bit | blocks | holders hogged | spread 32 | 1024 | 2.81 | 3.37 | 0.83 | 1.01 |
| 2^30 | paired 8-bit | blocks | hogs moved | spread 32 | 1024 | 2.61 | 3.39 | 0.77 | 1.01 |
| 2^30 | paired float32 folded | blocks | quiet | stay 6 | 1024 | 3.04 | 3.45 | 0.88 | 1.00 |
| 2^30 | paired float32 folded | blocks | holders hogged | stay 6 | 1024 | 4.55 | 5.74 | 0.79 | 1.00 |
| 2^30 | paired float32 folded | blocks | hogs moved | stay 6 | 1024 | 3.04 | 5.74 | 0.53 | 1.00 |

## A plan's time, as built

A method describes each stage by its arithmetic, and by the bytes that it reads, fetches, keeps and stores. A node has processors, disks and the two directions
of a link. Every byte also takes processor time, which adds to the arithmetic: on small machines it is the greater part. For each resource of each node,

    time = serving + share × own

`own` is the time of the whole stage's tasks, were they all to run there. `serving` is what the node does for others: sending rows and tiles, and taking second copies.
The shares are those at which all nodes end together. A slow node therefore gets a small share, and still helps.
Traffic and the holders' links limit a job's width.

The stage takes as long as its busiest resource, and somewhat longer where processors and links are both nearly full. Two things are added, and both shrink as tasks get smaller:

- A task fetches, computes and stores in turn, so its other resources hide behind the busiest only as far as there are other tasks to overlap with.
- The last tasks end unevenly, the more so on many machines, and those that move must fetch their data.

Against that, each task, request, file and new connection has a small cost, and smaller tasks repeat more of each other's work. The planner doubles the number of tasks for as long as that pays.
It offers the admitter the quickest of those cuts, and the one with the least work.
A stage whose tiles go only to its neighbours runs beside the next, so the two overlap where they need different resources.

Uneven rows or nodes may not allow those shares. So up to four of the quickest plans are also dealt task by task, and balanced by the driver's own ledger. Such a plan lasts at least until its last node ends.

### Caches

A cache changes nothing about a signal, so anyone's job may fill one. Each batch has two homes among the job's nodes, in runs as on an even signal. A home fetches it when it is first asked, the second from the first,
checks it at each read, and forgets it after an hour without one. A node gives its cache a tenth of its free disk at most, loses it when it stops, and gives it up for 10 minutes when a write finds the disks full. If a home fails, the real copies are read.

The admitter remembers which sets of nodes have a signal cached. A later job takes one of those sets or fills another, whichever is cheaper, so a popular signal spreads over a busy cluster.
Sets of one width never overlap, and each bears the price of its fill among its own share of the expected jobs.

### What the planner knows

Each node reports the share of its processors, disks and link that new work would get beside other programs, its memory
and free disk, and the rates that its finished tasks have shown. The admitter asks the nodes in turn, every second on a small cluster, and other nodes copy its picture.
An old report fades into the cluster's typical load. A node that is found slow or flapping gets no second copies, and joins only jobs of whose input it holds a tenth. Running jobs move tasks off it.

Load counts once it has lasted, or a job has met it. So a script that computes and then submits is not taken for a hog.
Other programs' load is read from `/proc`; without it, nodes look idle.

Rates are learnt afresh when a node starts, and arithmetic for each kind of stage. A node is taken to have the cluster's typical rates unless its recent work has shown otherwise.
A new cluster is assumed to be of small rented machines, so on better ones its first job or two end sooner than predicted. `--explain` shows the typical rates.

A job shows only the least that a link can do, since its processors or the other end may be the limit. So a link is believed to be as quick as the most
that it has lately carried, or as a usual one unless its fetches are slower than other nodes'.

Nodes also time each peer's replies. Where two groups each find the other slow, they are two rooms behind one shared link. That link is then a resource like the others,
at the rate that they have got through it, and `--explain` has a line for it. Nodes are granted with no regard to rooms, and only two rooms are recognised.

A transpose's first stage runs where the rows are only if the job has all those nodes. Otherwise, or if it is cheaper, the job's own nodes read whole batches, and the input crosses the wire once more.

Computed second copies are never chosen on one machine, and nodes with other kernels than the rest take no part in such a job. `chirpdb bench --second-copy` forces the choice.
