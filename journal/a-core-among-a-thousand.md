# A core among a thousand

## The question

A thousand processes on 32 cores all serve within 45 s, and run checked jobs. But they share those cores, so they can't offer the catalog, the admitter or the relays the load of a thousand cores.

- Does a core among 1,000 do at least 80% of the work that it does among 16?
- At that load, is a sound node counted as down, or are commits held for over 5 s, when a node dies, the leader pauses or a tenth are cut off?
- What is the next limit?

Three hundred machines would not answer this: the model has the control plane filling at about the rate that 1,000 need. The 16 go first, which also tries the script before the dear run.

No more than 500 machines were to be had, so the same questions go to 499 one-core nodes, and stay open for 1,000. That is still worth running: at the rate of the 16 they would offer about 30 jobs a second, and 0.3.0's catalog was full at 9.

## The stream: 73%, a miss

These are single runs of cc1f4791: `bench stream --log2 28`, with a user for every eight nodes. Among the 499 the six seats had four cores each, and all are charged.

| Nodes, and signals | 16, 1 | 499, 3 |
|---|---|---|
| Seconds until all serve | 2.5 | 8.6 |
| Jobs a second, and an hour for each core | 0.95, 213 | 22.4, 156 |
| Planning and commit, median seconds | 0.04, 0.03 | 0.11, 0.05 |
| Queueing, mean and p95 | 0.00, 0.01 | 0.10, 0.63 |
| Mean nodes, and MB sent, for a job | 16, 160 | 41, 289 |
| **Core-seconds for a job** | **16.9** | **23.1** |
| in nodes' processes | 11.1 | 9.6 |
| in other processes, such as the network's tunnels | 1.9 | 3.9 |
| idle | 2.4 | 7.3 |
| stolen by the hosts | 1.1 | 1.5 |
| the members, and among the 499 their whole machines | 0.5 | 1.1 |

So most of the loss is idleness. It is even: nine nodes in ten were 19 to 46% idle. Hot inputs were spread, since 95% of jobs read caches. Jobs on 64 nodes took 2.6 s, and on 32 they took 2.5.
The 73% may flatter: a job's arithmetic took 9.0 s on the 16 and 6.0 on the 499, whose processors were probably quicker.

## The mix and the faults

`bench mixed --no-alone --no-reference --log2 26,28,30 --layouts even,paired` ran for 200 s on the 499, with hogs on a tenth. Its results were compared with each other, and not with the float64 reference.
2,117 jobs ended, with a median of 2.9 s and a p95 of 19. Nodes were half idle. The 16's client was still draining ingests at the end, and wrote no result, so the mix has no ratio.

A node was killed, the leader was paused for 15 s, and 50 nodes were cut off. No sound node counted as down, and the longest gap in commits was 1.5 s (2.0 on the 16).
41 calls failed in the partition, because both copies of their rows were out of reach.

**The queue empties the cluster.** The mix's queueing had a p95 of 9.4 s. Before any fault, the running jobs fell from about 60 to 14, and then 30 or more started in one instant.
None of their users had a job running. `admit.Start` lets no job pass one that waits for room, wherever it would run, which fits this. The records do not say what the first job waited for.
The stream's jobs also left the queue in batches. This is not mended.

## What was tried in the model

`not-taken/passing-on-other-nodes.diff` has both workloads for `bench/model`, on 500 one-core nodes. The stream's jobs took 2.3 to 2.4 s on 16 and 2.7 on 500, near the true 2.1 and 2.6.

- Letting jobs pass on other nodes changed nothing in the mix, because the model's jobs never queue. It is unproved, and lacks a bound on starvation.
- `not-taken/bounded-passing.diff` adds that bound: a job passes only if it came before the waiting one's deadline, and takes none of its nodes or disk. In `admit`'s own simulation, on 200 nodes of 512 MiB,
  three seeds' p95 went from 26.0, 29.2 and 28.9 s to 26.5, 29.1 and 28.9. With jobs of 2^33 among them it went from 56, 89 and 60 s to 70, 81 and 58. That is no clear gain, and the admitter would price up to eight waiting jobs at each look, for one.
  Wide waiting jobs may leave few nodes to pass on, which was not checked.
- A `thrift` of 6, for 2, narrowed the stream's jobs from 55 nodes to 32, and left their time at 2.7 s. The mix's jobs took 5 to 21% longer. Width was a wrong guess.

## The next limit, and larger clusters

The first column is measured, in cores. **The others are modelled**, at the same rate for each core. All costs are taken to grow with the jobs, and placing (0.21 of the admitter's) also with the nodes.

| Nodes, and jobs a second | 499, 22 | 1,000, 45 | 10,000, 450 |
|---|---|---|---|
| The leading member, and its machine | 0.66, 1.3 | 1.3, 2.7 | 13, 27 |
| The busiest follower, and its machine | 0.47, 0.8 | 0.9, 1.6 | 9, 16 |
| The admitter's machine | 0.65 | 1.7 | 93 |

The admitter is next: one core fills at about 650 nodes. It places under one lock, so more cores would reach only about 1,100. Ten thousand need placing that does not visit every node.
Members batch when busy, so their figures are upper bounds. A leader's machine of one core would fill at about 16 jobs a second. The janitor's machine was no busier than the rest.

## On one machine

These are three runs of 99975053 on 32 cores of an EPYC. The throttled stream of `fewer-calls.md`, with 29 cores for the nodes, made 68.8, 76.4 and 81.6 jobs a second, and left 35 to 37 files.
Its baseline failed, because 0.3.0's `bench stream` refused the arguments. Against the earlier 20.4 to 27.8, with five cores for the nodes, the medians' ratio is 3.6 and the worst 2.5.

Eight two-core nodes answered 400 reads and 400 listings, idle and then beside one user's 160 jobs of 50 million samples, which kept 8 to 12 cores busy. There was one disk, so memory stood in for the second.

| The p99 in the flood, over idle | Reads | Listings |
|---|---|---|
| One disk for both | 5.4, 3.5, 20.6 | 5.2, 4.6, 22.4 |
| The catalog in memory | 2.8, 2.8, 3.3 | 3.1, 2.1, 2.1 |
| The catalog alone on the disk, and rows in memory | 6.4, 4.7, 3.0 | 2.8, 2.8, 2.2 |

Listings meet the target of 4 either way. Reads miss it when the catalog has a real disk.

## Who does the whole cluster's chores

As of 0.4.0:

| What | Who does it |
|---|---|
| Admission, tidying the catalog, and replacing its members | Three elected nodes: from 12 nodes on, numbers 6 to 8, or some in different racks |
| News of joins, losses, full disks and dropped files | Nodes 0 to 37 watch the catalog. Nodes 6 to 37 are **relays**, which pass the changes on to the rest |
| Finding which files are committed or freed | The janitor, once for all who have asked in a second |
| Answering calls to the catalog | With five members or more, its followers, each of which catches up first |
| Gathering load | The admitter asks 80 nodes a second |

Every job waits for the catalog's six nodes and the admitter. So on a large cluster those drive no jobs and take no second copies of results, and compute only on
a signal of which they hold a tenth. That applies from 60 nodes of one core, 120 of two, and so on up to 240.
