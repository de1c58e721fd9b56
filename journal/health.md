# One picture of health

## The problem

A node that was slow and not dead held everybody up. With one of 12 links at 10 Mbit/s for 1,000, the p99 of acknowledgements was 8 s,
and status showed nothing. Each write waited 3 s and each client 5 s, and each learnt it afresh.

## Who judges

| Option | Against it |
|---|---|
| One elected judge, which hears from all | 1,000 reports a second at one node, most of all when the cluster is loaded. The judge's own link may be the bad one. |
| Each node judges itself | A node that flaps or passes no large packets can't say so. |
| **Three witnesses on a ring, one of which publishes** | "Usual" is the median of about nine neighbours, and not of the cluster. |

The first two were reasoned about, not built. Verdicts lie under the members' prefix, which every node follows already, so they cost no watch and no call.

## What is measured

The times of ordinary calls were the first idea. They differ by size, queue and kind of work, and an idle cluster has none. So witnesses make calls that are alike.

- **A link** is judged by the best of six probes of 64 KiB. Noise only lengthens a probe, and a slow link can never give a quick one. A probe crosses two links, so one bad link can't mark another.
  The bytes that a link has carried count as one more probe, which tells a full link from a slow one. The directions are apart, since a slow receiver may be sending at full speed.
- **A disk** is judged by its busy time over its operations. A trial write's latency would call every hard disk with a queue slow.
- **A process** is judged by the median ping, since the best ping of a stutter is quick. Pings come at random moments, or one a second would keep time with a stutter of 0.5 s.

On 12 nodes under load, a link at 10 Mbit/s was named after 4 s (43 ms a probe, against 0.6), a disk of 200 ms after 4 s, and a stutter of 0.4 s in 0.5 after 8 s.
A disk of 20 ms is at the floor of 25 ms, which is there for sound hard disks, and took 31 s. With every disk at 8 ms, or 10% of one node's packets lost, nobody was marked.
Nor was any sound part, in five minutes on a machine whose load average rose to 220.

Later, a sound link was marked for 10 s in two clusters, each soon after its start and under its first ingest. Three probes sufficed, and at a start a node makes three at one moment. Now each probe must be borne out by the next, and a slow link is named after 4 to 7 s.
Seven minutes of overload beside hogs showed two more faults. A node that was silent for 2 s and kept its lease stayed `down` for good: every earlier test had also cost the lease, which starts a new watch.
And the catalog's leader changed eight times, since each woke 26 to 54 ms late from its own work. The floor for that is now 75 ms, and not 25. The same load then gave no verdict at all.
A stutter went unnamed in one run of three, probably because its bursts of traffic and work excused it. Now traffic excuses only a node whose own timers are on time, and work counts over 5 s.
A wrong guess: three outages make a node flapping. One that was down 4 s in 6 was then named after 16 s. A second outage within 10 s of a return now suffices.

## The figures

Medians in seconds from 10 s after the fault, under an open-loop load with every answer checked: 12 nodes on 3 cores, three runs, each calm and then faulty. The disks' runs go through FUSE, and their first met a busy host.

| | Read | Commit | Ingest | Small job | p99 of acknowledgements |
|---|---|---|---|---|---|
| Calm | 0.033, 0.026, 0.023 | 0.050, 0.041, 0.028 | 0.30, 0.26, 0.19 | 0.086, 0.077, 0.066 | 0.40, 0.50, 0.40 |
| A link 100 times slower | 0.022, 0.020, 0.019 | 0.031, 0.023, 0.023 | 0.21, 0.18, 0.18 | 0.078, 0.058, 0.074 | 0.23, 0.24, 0.19 (it was 8) |
| Calm | 0.141, 0.073, 0.038 | 0.170, 0.109, 0.055 | 1.14, 0.52, 0.32 | 0.36, 0.17, 0.14 | 1.08, 0.50, 0.48 |
| A disk 100 times slower | 0.155, 0.033, 0.031 | 0.217, 0.043, 0.047 | 1.02, 0.28, 0.27 | 0.46, 0.11, 0.12 | 0.91, 0.48, 0.46 (it was 3.2) |

The calm spells ran while a cluster of 75 was starting on the machine's other cores, which is probably why they are the slower.
With one rack of five unplugged from that cluster, no call failed, and the longest took 4.1 s in each of three runs, and 5.8 s with another rack.

## What was kept

- A write's and a read's own timeout, and the 5 s for which a node then passes over that segment. They cover the seconds before a verdict, a cut between two nodes only, and a disk that is 2 to 10 times slower.
- The clients' comparison of nodes. The cluster can't see the way from a client to a node.
- The janitor's search for nodes that can't be called. Removals and the census depend on it, and nothing of that kind may rest on a verdict.

## The cost

Each node makes three small calls a second, sends and receives about 0.13 MB a second of probes, and syncs each idle disk every 3 s.
A slow link is found only if it is under about 130 Mbit/s. Nodes that share a machine clear each other's link.

## The verdicts' thresholds

Three nodes watch each node. They ping it every second, and send 64 KiB each way every three. (All these times double at 120 nodes, and are four times as long from 360.)

| Verdict | When | Until |
|---|---|---|
| A link is `slow` | every probe in one direction takes 10 times as long as is usual, and over 4 ms | it is quick again, and 10 s have passed. Each relapse within 10 minutes doubles that |
| A disk is `slow` | its busy time for each read, write or sync is 10 times the usual, and over 25 ms | the same |
| A node's disk `throughput` is `slow` | in large transfers of the last 10 minutes it is under a quarter of the usual, and under 200 MiB/s a disk. Jobs allow for that, and rows are still stored there | the same |
| A member of the `catalog` is `slow` | for 5 s it takes 10 times as long as the others to sync, and over 15 ms. If it wakes that much later, and by over 75 ms, its node is | the same |
| A node is `slow` | most pings take 10 times as long as is usual, and over 75 ms | the same |
| A link is `down` | the node keeps its place in the catalog, but no ping is answered | one is |
| A node or disk is `flapping` | outside maintenance, it goes away again within 10 s, or a third time with under 10 minutes between outages | it has been up four times as long as it was away, or 10 minutes |

A link that several nodes of one machine share is never named.

## Disks that are slow only at large transfers

[On 75 machines](the-ledger-on-75-machines.md), disks of 100 MiB/s doubled the main job's time and were never named. A mebibyte takes them 10 ms, which is under the floor, and between jobs their small syncs are quick.

| Option | Verdict |
|---|---|
| Lower the floor | Not built. A hard disk that seeks would be marked, and a marked disk gets no new rows. |
| Divide the segment's own busy time by its bytes | Not built. That has waits for a processor in it, and reads from the cache. |
| **The kernel's busy time over its bytes, in spans of large requests** | Taken, as the part `throughput`. It keeps no rows away, so the evidence stays fresh. The planner has its own measure of the disks. |

It has unit tests, but did not name seven capped disks among 75. One cause is enough for that: peers are neighbours in the ring, so slow nodes in a row are judged beside each other. A test expected to fail shows it. It takes the mean of a node's disks, so one slow disk among many is missed.

## After followers took the calls

Nine clusters of 12 nodes ran side by side, each on three or four cores of a quiet machine, which the lighter load nearly filled. Ranges of three runs' medians, in ms, from 10 s to 21 s into the fault. No call failed, and no answer was wrong.

| Fault | Read | Commit | Ingest | Small job | p99 of acknowledgements, s | Longest call from the start, s |
|---|---|---|---|---|---|---|
| None, nine runs | 22–55 | 38–80 | 289–507 | 86–208 | 0.30–0.88 | 1.8 |
| **The leader's link at 10 Mbit/s** | 37, 71, **1,156** | 42, 107, **1,058** | 342, 530, **2,972** | 131, 146, **929** | 0.52, 1.56, 2.80 | 17.6 |
| Its disk at 20 ms | 28–37 | 43–61 | 295–302 | 109–175 | 0.23–0.40 | 2.7 |
| It stutters | 27–39 | 42–49 | 260–298 | 80–126 | 0.27–0.31 | 4.6 |
| A follower's link at 10 Mbit/s | 43–64 | 52–82 | 340–438 | 119–137 | 0.27–0.77 | 13.4 |
| Its disk at 20 ms, at 200 ms, or hung | 20–44 | 28–55 | 249–393 | 62–188 | 0.25–0.58 | 4.3 |
| It stutters | 29–38 | 37–62 | 301–354 | 114–117 | 0.34–0.58 | 3.0 |
| It takes no calls, gets no replies, or loses large packets | 21–46 | 30–53 | 223–409 | 62–141 | 0.21–0.58 | 5.1 |
| Another node's link or disk, 100 times slower | 23–43 | 30–62 | 258–361 | 81–137 | 0.23–0.54 | 6.3 |
| The admitter flaps | 24–36 | 45–51 | 266–322 | 100–123 | 0.24–0.56 | 12.2 |

The leader's link missed its target in one run, whose logs were not kept. With more cores it was met in nine runs of nine, and the leader handed over after 6 to 8 s.
The likely cause is that a node which is short of processors counts as busy, which excuses its probes.

Half an hour at the peak load, with three nodes on one core beside four hogs, moved the leader once, by an election. No node was seen down, at a look every 5 s, and one of the three was marked slow for 11 s.
But one of them led for the first 15 minutes, under the floor for waking, and reads then took up to 20 s where commits took 9. Probably [the shares](fair-shares.md) took the slow catalog for a flood.
