# From 16 nodes to 1,000

The first figures come from node processes on **one shared machine**: one thread each, 12 cores between them all, other
work on the same cores, data on tmpfs. They show what is central or quadratic. They say nothing of real links. The last
section is from up to 237 separate machines; [crowded-clusters](crowded-clusters.md) and [thousand-machines](thousand-machines.md) go on from there. From the second 1,000-node start on, the six catalog nodes had a
core each and a high priority, as they would on machines of their own.

## The catalog collapsed at start

At 300 nodes the cluster came up in 32 s, and a lease lapsed 86 times on the way. At 1,000 only 311 nodes served after
100 s. Every member answered "no leader" and held 500 to 700 MB. Giving each member its own core did not end it: 377
served 12 s later, with the members 65 to 80% busy.

A slow call was hedged to all five members and repeated every 40 ms, so falling behind multiplied the load. Each join
and each lapse was also a message to every node. Batching those messages was the first guess, and was already in the
run that collapsed. These went in together, so their shares are not known:

- Repeats have a budget of 3,000 a second for the whole cluster.
- Leases, hedges and elections are longer by a factor of 1 + nodes/300.
- Nodes past the hundredth join 20 ms apart.

In two starts since, all 1,000 served and no lease lapsed. Neither was a start at one instant: launching the processes
took 90 and 160 s, against 15 s in the run that collapsed. So the cure is less well tested than the fault. At 300 nodes
the start takes 11 s.

The price is slower failover. At 300 nodes, killing what appeared to be the catalog's leader, under a stream of jobs,
failed none, but held some in the queue for 6.7 s. That is the admitter's lease, which is 12 s at 1,000.

## A takeover silenced its own driver

A new driver asked every node what it held. At 1,000 that meant up to 2,000 sockets at once, the driver said nothing for
2 s, and the admitter replaced it with another that did the same: 37 replacements for 11 finished jobs. Above 128 nodes
a driver now asks only the plan's nodes and the input's holders. With a lighter stream at 1,000 nodes, a killed driver
was replaced once, and its job took 2.7 s against a median of 1.4 s.

## Work for the leader in each job

Read from the code, and not measured one by one:

| Before | Now |
|---|---|
| A dropped result was a message to every node | The janitor sends one notice a tick |
| Each holder made up to four reads for each job's files | One read a tick for all jobs, and rarer on a large cluster |
| A waiting client caused four reads a second, or about 50 while queued | None at the job's driver; fewer the longer it is queued |
| Each worker read each of its jobs every 5 s | Only those whose driver has gone quiet |

Before the last two rows and the rarer ticks, 17 tiny jobs a second on 300 nodes took 52% of the leader's core, with a
flat profile led by system calls. **So one core carries some tens of jobs a second at most.** A thousand nodes full of
2^26 jobs would ask for more. Each submission then still listed all active jobs; [admission](admission.md) has the later cuts.

## Connections

Workers, load reports and second copies were drawn from the whole cluster, so nearly every call opened a connection: 350
sockets a node after nine jobs on 300 nodes. All three now prefer neighbours on the ring of node numbers. An input's
holders are still up to 128 nodes, and every worker of a transpose fetches from half of them.

## Where it stands

| | 16 nodes | 300 | 1,000 |
|---|---|---|---|
| Idle node, share of a core | | 0.5% | 0.55% |
| Idle node that has run no job | | 45 MB | 48 MB |
| Idle catalog leader | | | 21% of a core, 460 MB |
| Planning and commit of a warm 2^26 job | 32 ms | 34 to 55 ms | 56 to 143 ms, median 70 |
| A 2^26 job alone, planner's choice | | 0.8 to 1.2 s | 1.5 to 2.4 s |
| Processor seconds for a 2^26 transpose on 8 nodes | 6.2 | about 19 | |

The 16-node planning figure is the sum of two medians in a stream. A node's directory is 128 KB at 1,000 nodes, nearly
all of it the list of nodes. A node that has worked keeps its buffers for some minutes, and was seen at up to 250 MB.

**The last two rows miss their targets, as far as this machine can tell.** Idle nodes take half of the 12 cores at
1,000, which explains some of the first. The second is with two users, 12 s of warm-up and idle time taken off. A profile
of all 300 nodes had 13% in TLS handshakes and 20% in `memmove`. The guess is first use of connections and of memory:
two users touch a hundred nodes a few times each, where on 16 nodes all is warm. Always preferring the driver's
very nearest neighbours changed nothing (0.40 jobs a second against 0.42 to 0.44) and was dropped. Timelines under that
variant showed why: a job of width 8 used 17 to 24 nodes, because the nodes were chosen anew at its stages, and the next
job used others. Eight jobs added 16 GB of resident memory, and half of the processor time was the system's. load-picture.md
has the causes, which were found later. On shared cores a node that has just worked may look loaded beside idle ones,
which would not happen on a full cluster or on separate machines.
[load-picture](load-picture.md) found the cause.

## On separate machines

Of 300 one-core machines asked for, 231 could be had at first. Each row is one stream of 35 s, of 2^28 transposes
on 16 nodes each, with a user for every 8 machines. No job failed. The target was 80% of the first row.

| Machines | Jobs an hour for each core | Median job (s) | Commit, p50 and p95 (s) | Idle |
|---|---|---|---|---|
| 16 | 46.3 | 9.1 | 0.23, 0.80 | |
| 75 | 25.5 | 15.4 | 0.22, 1.44 | |
| 231 | 13.4 | 24.8 | 0.81, 7.43 | 40 to 65% |
| 237, the first six with a spare core | 19.8 | 21.1 | 0.14, 0.60 | |
| The same, and jobs keep their nodes | 22.7 | 18.8 | 0.12, 0.40 | about 32% |

- **The catalog's machines were the busiest**, 3 to 20% idle, and everything waited for them. They hold rows and run tasks like any other.
  A spare core cured it. Jobs now keep off them.
- **Jobs ran after each other.** They changed nodes 157 times in some 85 jobs, each to those that looked idle. With no moves allowed beside three other jobs there were 8.
  The rule that was kept also lets a job leave nodes that three others share, so that jobs planned at one moment still part. That form was not measured.
- **What was left was the input.** Its rows lie on some 60 nodes, all busy with other jobs, and the job's first two stages waited for the slowest. They took 5.1 s,
  where 0.7 was predicted for an idle cluster. On 16 machines a job's holders are its own workers.

The simulated stream passes the target, so it lacks at least the first and the last of these.

**Many nodes can swamp a small holder.** A signal packed on three one-core nodes, with 128 workers, hogs and a crash, took 28 and 38 s against a predicted 10, redoing
136 and 194 tasks; a third job was cut off by the run's time limit. A node that nobody had touched then showed as silent. Each receiver bounds its own requests, but nothing bounds a
holder's replies, so its pings probably queue behind them. Two-core holders with 75 workers did not show it.
