# What the planner should believe

**Problem.** Predictions drifted to twice the actual time over successive jobs, and narrow jobs wandered over large
clusters (scale.md). Both came from the load picture, and were found by logging every report that a plan was made from.
Local figures are from 8 cores of a machine whose other cores were busy.

## The drift

The suspect was that the benchmark's check spoiled the learnt rates. That was a small part. The check ends a few
milliseconds before the next submission, so it filled the span that each report averaged over, and the nodes showed
shares of 0.2 to 0.4. The cap by the present run queue did not help, since that counts the whole machine. Prime lengths
were not a separate fault: they showed the same shares.

| Change | 2^27 by blocks on 4 pinned nodes: predicted over actual, jobs 2 to 5 |
|---|---|
| none | 2.9, 3.2, 4.1, 5.5 |
| Load counts once it has lasted 2 s, or a job has met it | 1.71, 1.43, 1.28, 1.02 |
| Spans in which memory grew count for little; bytes moved for others count as handled | 0.93, 1.21, 1.08, 1.29 |

A length of 67,108,859 by transposes went from 2.6 and 2.7 to 1.21 and 1.26 with the first change. The second is there because a
node's first job ran its arithmetic at half speed on fresh pages, and that was remembered for several jobs.

No counter shows who is on a given core at this instant (`/proc/schedstat` is missing from these kernels, and `/proc/stat`
moves in 10 ms steps), so a hog younger than 2 s is missed at planning and found in mid-job. A link's counters are exact, so a busy
link is watched for 3 ms before it is believed. Before that, the first job after a long ingest was predicted 1.4 to 1.7 times too long.

The first version broke nodes that share their cores: the share was kept from a working span and the siblings' threads
were taken from an idle one, which gave 3.0 to 3.4. With both from one span it is 1.3.

Arithmetic is now learnt for each stage's name, since one ratio stood at 0.3 for blocks and 0.5 for transposes.

## The wandering

The guess in scale.md was that a node that has just worked looks loaded. The causes that the code showed were others:

- A node that had never worked reported the assumed rates, which are two or three times better than real ones. So every
  node that had worked looked slow, and jobs fled it. Unlearnt rates are now left out, and a node's own count only with evidence.
- Revising knew nothing of other jobs, so a busy cluster looked free.
- Near ties were broken at random among the driver's neighbours, and each client has another driver.

Ties now go to aligned blocks of node numbers, counted from the last. Anchoring them on the driver was rejected for the
reason above, and on the signal because a lightly used cluster would always be cold. Neither was built. The price is that the
favourites' disks fill first, so a node with half the usual free disk loses its place.

| Eight transposes of 2^25, width 8, on 100 node processes | Nodes that grew past 127 MiB | Memory added | Median seconds |
|---|---|---|---|
| before | 25 | 7.1 GiB | 0.89 |
| after | 8 | 1.8 GiB | 0.60 |

The later binary also has a new scheduler, so only the first two columns are surely this change's.

## Width on a full cluster

A plan was charged for its work, which hardly depends on its width. But admission counts nodes, and a wide job idles on them
at every barrier. It is now also charged for that, times the number of jobs that wait. **These are the model's own figures**, for
2^26 by transposes on one-core nodes with a user for every 8: the mean width, and the node-seconds that a job holds.

| Charge | 16 nodes | 75 | 300 | 1,000 |
|---|---|---|---|---|
| work alone | 16, 13.9 | 32, 17.5 | 64, 28.7 | 64, 28.2 |
| and idling, for each running job | 16, 13.9 | 22, 14.8 | 26, 15.3 | 30, 16.3 |
| for twice as many (kept) | 16, 13.9 | 16, 13.0 | 16, 12.7 | 16, 12.7 |

Choosing takes 13 to 32 ms at 1,000 nodes, and revising 4 to 6 (`BenchmarkChoose`, whose stages are stand-ins).

## The number of tasks

On 58 two-core machines a transpose of 2^30 took 4.05 to 4.6 s in 256 tasks, 3.9 to 4.9 in 512 and 4.9 to 5.1 in 1,024, and the
model liked 1,024. Requests and tiles are now priced as bytes through a socket (192 and 2 KiB), so they are dear where
sockets are. That was not enough: the model credits small tasks with overlapping wire and arithmetic, which on those machines
use the same cores. A finer cut of a transpose must now gain 5%. A margin for both methods was dropped, since simulated blocks
were about 3% slower with it. So was counting waves by slots rather than cores, which chose finer cuts still.

On 74 machines, at 2^26 with 8 to 74 nodes forced, transposes were then predicted within 10%. Blocks were predicted at 0.57 to 0.95
of their time, and at 0.5 for a packed signal that stayed and computed its second copy. Summing a task's read, arithmetic and write
for the stage's tail is meant to close part of that, and has not been measured there.
