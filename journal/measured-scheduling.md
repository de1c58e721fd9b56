# Scheduling by measured times

Times on "the rig" are from nodes in network namespaces on six cores of a busy, shared machine, with 2^27 samples.
"Simulated" ones are from `go test ./internal/job/schedule -v`: 2^30 samples on machines of two cores, a link and a disk.

## Idle nodes stole whole stages

Packed blocks with computed copies took 8 s on slow links where 2.2 s was possible. The rig gave the same (32 nodes at
50 Mbit/s: 3.4 to 11.4 s, up to 3.8 bytes a sample), and its first job was predicted at 0.2 s. The [old rule](scheduling.md)
believed the planner's price of a move, which on a new cluster is a prior, and there are about as many slots as tasks. So
everything was stolen in the first instant. A true price helped only partly, because second attempts ignored it.

Now at most six tasks' rows leave a holder at once, and a worker reports when they arrive. That times the link, and lets
the next task go. A task is stolen only if it would end sooner than its holder would reach it.

| 75 simulated nodes, packed on 3 pairs | Before | Now | Links and cores never idle |
|---|---|---|---|
| 200 MB/s | 3.74 s | 2.69 | 2.40 |
| 25 MB/s, known to the planner | 9.67 | 4.13 | 3.83 |
| 25 MB/s, taken for 2,000 | 25.59 | 4.13 | 3.83 |

On the rig with 24 nodes at 50 Mbit/s, three jobs took 15.6, 15.4 and 19.1 s before, and 8.5, 5.1 and 5.0 s after. With
250 Mbit/s and the six holders on one core, the median of five went from 4.9 to 4.2 s. Windows of three and six could
not be told apart, there or in simulation.

## Slow nodes

Each node has a meter of the seconds between its results while it is fully used, and carries its slowness into the next
stage. It gets a task only if it would end it about when the others end the stage. Tasks avoid a slow node's copy of
their rows: without that, a slow disk cost 1.49 and 1.82 times quiet in the planner's simulation, and with it 1.13.

| Two of 20 simulated nodes; times quiet, from the start and from mid-job | Before | Now |
|---|---|---|
| Blocks, a third of the processors | 1.19, 1.26 | 1.10, 1.16 |
| Blocks, disks of 50 MB/s | 1.15, 1.13 | 1.11, 1.06 |
| Transposes, a third of the processors | 1.09, 1.14 | 1.07, 1.15 |
| Transposes, a quarter of the link (what it sends is not simulated) | 1.08, 1.11 | 1.08, 1.11 |

**The gain was not confirmed on real processes.** With one of six one-core nodes at triple load, where 1.125 is the best
possible, eight interleaved jobs gave 1.15 before and 1.31 after for blocks, and 1.16 and 1.07 for transposes. Quiet jobs
ranged from 0.97 to 1.97 s meanwhile, so this shows nothing either way.

## Second attempts: the first version was worse than the old one

It ran a task again whenever another node should end it 1.3 times sooner. That was best in a simulation whose nodes were
independent. On 58 real machines it wasted two attempts a node in every stage, and one in twelve of them won. Replaying
that timeline through the scheduler gave these counts for gather, columns and rows.

| Rule, each added to the last | Spares |
|---|---|
| As first written (the machines' own counts) | 87, 115, 116 |
| "Usual" counts nodes with no result yet, and the bar rises while spares lose | 26, 72, 18 |
| A quick rescuer is taken to have been lucky | 20, 65, 0 |
| The task's node must have an attempt 1.5 times the mean length, or have been twice as slow before | 20, 0, 0 |

Carried slowness, the growth of a silent node's estimate and the rule for overdue tasks were each suspected for the 65, and
changing them left it at 56 to 71. Printing the decisions showed the cause. Tasks that share a link end in a burst, and just
after the first of them the node looks several times slower than it is. The last rule costs transposes something when
a hog starts in mid-job: 1.07 times quiet without any of these, and 1.15 with all.

Timelines from 74 machines then showed two more faults with a packed signal. The mends have not been measured there.

- In the first stage one pair of holders ran two or three tasks at a time, and took 1.3 s against the others' 0.3. The end of the
  stage was reckoned from all nodes, though only holders can run it.
- In the columns, 135 of 219 spares won, but only by taking the holders' links from the first attempts. One node ended with 25
  tasks' tiles against a mean of 7. Only stuck tasks are now run again there, or on a node with 1.3 times its share.

A cap on every node's share of first attempts was also built (commit "Try a cap on one node's share of a stage's tiles").
Where it still let a node keep its cores busy it gained nothing. As a hard cap it gained 5% in one simulated case of twelve,
and would idle healthy nodes when many are slow. It was removed.

## The driver's cost

Every event used to look at every node. Now an event serves only the node that it freed, and all are looked at once in
(running attempts / 32) events. `BenchmarkJob`, in microseconds a task, with an offer after every event:

| Nodes | 75 | 300 | 1,000 |
|---|---|---|---|
| Transposes, before | 24 | 140 | 1,162 |
| Transposes, after | 6 | 7 | 11 |
| Blocks, before | 35 | 264 | not waited for |
| Blocks, after | 8 | 11 | 18 |
| Packed blocks, after | 25 | 46 | 124 |

The last row still grows, since few attempts run among many idle nodes; a driver that is behind takes its events in batches.

## Left undone

- An order lists the holder of every tile that its task needs, so a stage of T tasks sends T² numbers.
- Twins each read their rows, so stolen ones cross a holder's link twice. A thief could compute one and send the copy.
- A task that spans stored pieces reads a part from other nodes even when it runs on a holder: about 180 of 540 MB on the rig.
