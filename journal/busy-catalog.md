# A catalog and a node that stay calm under load

**Problem.** On 75 machines, bursts of jobs and ingests took `list` to a p99 of 17 s, reads to 2.1 and acknowledgements to 4.3. On 12 local nodes,
queued jobs had stalled for a minute. And [a thousand one-core machines did not start](thousand-machines.md).

All figures here are single runs on one machine that other work kept at load averages of 40 to 170. Counts are sound, and times are rough. [Separate machines came later](sixty-users-on-machines.md).

## The catalog in a burst

Twelve nodes in namespaces shared six cores, under `bench mixed --log2 22,24 --signals 2 --for 30s --burst 15s --rate 1`. A scratch build logged every call to the catalog with its caller.
The members used as much processor time as their nodes. The leader's profile was flat, so the cure had to be fewer calls, and fewer in a row.

| What was found | What changed |
|---|---|
| `list` read each open ingest with two calls, one after another. A slow catalog leaves more ingests open, so this fed on itself. | One call for a hundred of them, at the list's own revision |
| A scan of 8 MiB went in 32 batches, each with two reads and a commit: 77,000 of the run's 135,000 calls | Batches of 1 MiB for sources of 8 to 64 MiB: 21,000 calls. Such a signal now lies on fewer nodes. |
| A call that took 250 ms was sent to the next member too, though all wait for one log. The members logged 2,100 reads as cancelled. | No second member is asked while the first answers other calls, for up to 2 s. |
| Whichever member answered first became the node's first. Its renewals then went through a follower. | Calls move only if the first has answered nothing since that call began. |
| Each move resumed the node's watches from their last events. etcd then decodes every commit since, to any key, under the lock that all calls need. | A watch begins from a new reading. |

| | Before | After |
|---|---|---|
| Bursts: p99 seconds of reads, `list` and acknowledgements | 2.9, 24.2, 7.0 | 1.1, 1.6, 3.3 |
| Jobs' p50 and p95 | 4.3, 8.8 | 1.6, 5.6 |
| Nodes taken for dead in bursts, and at full load | 5, 1 | 0, 0 |
| Jobs an hour at full load | 2,640 | 8,040 |

These went in together, so only the counts belong to one change. The minute's stall was not seen in either run, since the admitter already reads the queue again when a job is overdue.
The last row of causes comes from reading etcd's code, and is the likeliest reason for it, but is not confirmed.

The benchmark had two faults of its own. At full load each user waited for the check and the drop, so a slow catalog lowered the count of jobs. And a burst's recorders, which queue on the client's one link,
were counted with the steady recorder. Both were mended after the runs above.

## Threads

What was left was the kernel's: each of a request's several hops waited for a core. [Lowering the arithmetic](priority.md) had been rejected, because another program could then starve jobs.
Raising everything else has the same effect within the node, and leaves the arithmetic level with other programs. It needs a privilege, which one line of the systemd unit gives. The catalog's member inherits it.

Six nodes had a core each, and all kept the catalog. Four users kept them full of 2^24 jobs, beside the usual reads and lists and a quarter of the recorder.

| p99 ms: quiet, and at full load | Reads | `list` | Acknowledgements | Jobs an hour | A job's planning and commit, p95 ms |
|---|---|---|---|---|---|
| All threads level | 26, 242 | 31, 224 | 101, 764 | 8,645 | 283, 275 |
| **All but arithmetic at nice -10** | 37, 53 | 29, 65 | 106, 175 | 9,800 | 80, 53 |

In a longer run the three were at 2.8, 3.7 and 1.8 times quiet under steady load, 2.2, 2.9 and 1.4 in bursts, and 2.6, 6.2 and 2.6 in a flood. A p99 of `list` is the second worst of 160 calls, and its quiet one was 22 ms.

With an MTU of 1,500 and 1% of each node's incoming packets dropped, bursts and full load had no node taken for dead and no task redone.

## A flood

On those six nodes, 33 jobs arrived in 35 s, first alone and then beside 30 of one user's. A scratch build timed each task's waits. Each row adds to the one above.

| Seconds, p50 and p95 | Steady | Beside the flood |
|---|---|---|
| Raised threads only | 0.69, 1.9 | 1.42, 4.8 |
| Arithmetic at nice 10 while earlier jobs' fills the cores | 0.47, 1.4 | 1.41, 5.0 |
| A task starts beside others only with under half their time left | 0.64, 1.5 | 1.51, 5.3 |
| A plan is not narrowed for the sake of jobs that are due long after it | 0.62, 2.9 | 1.19, 3.1 |

**The target of 1.25 times is not shown.** The median is still 1.9 times, and the steady p95 moves by a factor of two between runs.

The first guess was that urgent tasks shared their cores with the flood's. The second was that the flood's tasks, whose deadlines differ a little, passed each other and so took the room that is kept for urgent ones.
Neither change shows in the jobs' times. After both, an urgent task waited 37 ms for a core against 29 without the flood, and 18 ms for a slot against 4. They were kept because the flood's tasks here take 35 ms, and full-size ones
hold a core for longer, but that gain is not measured. What did show was the width. The flood counted as one more user to be spared, so the median job took 4 nodes of 6, while the flood's transfers to and from those went on at full priority.
In `BenchmarkTraffic` that change alone took the slowdown beside a flood from 1.69 to 1.43, and without one from 1.56 to 1.44, for 0.5% of the jobs an hour.

## Towards a thousand nodes

| What grew as the square, or fell on one node | Now |
|---|---|
| Relays carried only the registry. Every node still watched three more prefixes on the leader, and each start wrote to one of them. | All go by relay. A node's one watch of the catalog is on the roster, which must not be stale at its start. |
| Each start began an epoch, for which every node made two reads. | They read only when a group has moved. |
| The first node to start took all three elected duties, and was often the catalog's leader too. | Each duty has a home among nodes 6 to 11, which takes it over. Having the holder resign was not built: it can't know when the home is ready to bid. |
| Joins were spaced by a timer, and only for nodes that came up before their relay. | A relay lets one node join at a time, so 32 do at most. |
| Every node asked who leads every 10 s. | It asks when a renewal shows a new term. |
| When the leader was lost, all its callers dialled the same next member. | Each falls back on the member that it dialled first. |

Node processes on loopback. Calls are the whole cluster's to the catalog, apart from renewals. Each span includes 8 to 10 s of waiting, in which an idle cluster of any size makes 9 calls a second.

| Nodes | Calls for a start | A small job | A kill | A join | Idle packets a second, each node | Connections: all, and the most on one process |
|---|---|---|---|---|---|---|
| 50 | 1,194 | 341 | 79 | 105 | 48 | 1,048; 77 |
| 100 | 2,079 | 351 | 74 | 107 | 36 | 1,831; 131 |
| 200 | 3,623 | 329 | 75 | 110 | 26 | 3,298; 239 |
| 200, before | 4,719 | 491 | 65 | 513 | 25 | 3,349; 329 |

A start moved 0.3 to 0.4 MiB for each node at every size, and no lease lapsed in the run of 200. A cluster of 320, which has the longer timeouts, served after 16 s. Under a stream of small jobs
its busiest member, a relay and a plain node were then killed together. None of 232 jobs failed, their p99 was 2.1 s, and no other node was taken for dead.

Three nodes still have a connection to every other: the leader, the admitter and the janitor. At 1,000 nodes the leader still takes 500 to 700 renewals a second.
Gathering those at the relays was not built, since a node would then count as alive without being able to reach the catalog. Whether one core can lead 1,000 nodes is therefore still open.
