# Deciding that a node is down

All figures are from one 32-core machine over loopback, shared with other heavy work (load average 17 to 70).

## The design

A node is up while it holds a key under a 3 s lease, renewed twice a second. Every node follows those keys with one watch.
Leadership of chores hangs on the same lease, so losing it also fences the old leader's commits. Readers' pins have a
20 s lease of their own: a hiccup should cost a node its duties, but not its readers their files.

Heartbeats between all pairs were not built. They are a million messages a round at 1,000 nodes, and give no agreed answer
to fence with. The exchange already notices a silent peer during a call, which covers partial cuts.

## How long it takes

`BenchmarkFailover`, three members, eight failures each, median and worst, in seconds. Raft ticks every 50 ms, and
calls an election after 10 to 20 silent ticks.

| The member | next commit | its node counted as down |
|---|---|---|
| follower, killed | 0.03, 0.04 | 3.3, 3.4 |
| follower, paused | 0.27, 0.36 | 3.1, 3.3 |
| leader, killed | 1.01, 1.03 | 4.6, 4.8 |
| leader, paused | 1.02, 1.27 | 4.5, 4.7 |

A new leader starts all leases afresh, which is the extra 1.4 s. At first the wait before asking another member doubled
with each round of the members. That put a gap from 0.75 s to 1.25 s, just where elections end, and the median after a
paused leader was 1.26 s. The wait now stays at 250 ms for the first second.

## A busy node

`BenchmarkBusyNode`: goroutines that never yield, beside a stream of fenced commits, for 20 s.

| GOMAXPROCS | spinning | commit p50 | claims lost or commits failed |
|---|---|---|---|
| 2 | 2 | 61 ms | 0 |
| 2 | 8 | 280 ms | 0 |
| 2 | 32 | 1.05 s | 0 |
| 2 | 128 | 3.6 s | 2 |
| 4, on two cores | 2 | 3.4 ms | 0 |

The lease holds at 16 times more work than cores. The surprise was the first row. When every thread of the Go runtime is
computing, each hand-over between goroutines waits for a time slice. Two spare threads leave it to the kernel, which runs
a waking thread at once. Nodes now keep two.

## A thousand nodes

`BenchmarkThousandNodes`: a thousand clients and views in one process, against three real members.

| | first version | + spaced refreshes, calls to the leader | + one stream for renewals, fixed windows |
|---|---|---|---|
| all join at once | 34.6 s | 5.6 s | 5.9 s |
| wrongly counted as down meanwhile | about 75 | at most 1 | 0 |
| an idle node, % of a core | 0.074 | 0.075 | 0.036 |
| all members together, % of a core | 108 | 92 | 51 |

Each join made every view sort and rebuild the whole registry, which starved the process that they shared. A view now rests
for 0.2 ms a node between refreshes. Sending renewals straight to the leader was expected to halve the members' work, and
saved a sixth. With members on one thread each the last figure is 32%. Killing the leader had no other node counted as down, in any run.

The leading member is thus well above what an ordinary idle node costs, at about 260 MB resident. Renewing once a second
should halve its work, at the price of half a second of a busy node's slack. That was not tried.

## Live nodes under hogs

Two hogged nodes of 75 were once counted as down. To show that, ten nodes ran four jobs at a time, with two of the nodes and `chirpdb hog` on one core, for 20 s a step.
It ran once with etcd's expiry of leases, and once with [our own](bugs/paused-leader-evicted-nodes.md).

| Hogs on the core | Also on it | Counted as down, with etcd's and with ours |
|---|---|---|
| 2 | | 0, 0 |
| 16 | | 0, 0 |
| 64 | | 1, 2 |
| 16, then 64 | three of the six members | 0, 0, though with 64 hardly a job ended |

So triple load did not show it, and the case on 75 machines is unexplained. A build that logged each renewal lost one lease with 32 hogs and one with 64.
The guess had been that a renewal timed out after 250 ms and then spent its time on handshakes. It did not: the sleep of 0.5 s between renewals lasted 6.1 s and 3.1 s.
The first held two collections, of 1.7 and 1.2 s, for a heap of 30 MB. With a thirtieth of a core, the whole process stands still for seconds.

A later trace, of two nodes on one core at full load, lost no lease beside 4 or 16 hogs, and six in 25 s beside 48. It showed two more things.

- **Both nodes were late before they were too late:** for 10 s their renewals came 1.2 to 2.5 s apart. So the leader now allows five times the longest silence that a holder has broken in the last minute, up to three lifetimes.
  A prompt node that dies is still down in 3 s. The cost is that a busy one takes up to 9 s.
- **The first guess was partly right.** A starved node blamed the leader for its own 250 ms, hung up, and dialled the other members. It now counts that wait in five sleeps, each of which lets it read first.

| Times counted as down in 30 s, three runs | Before | With both changes |
|---|---|---|
| 32 hogs on the two nodes' core | 1, 4, 2 | 1, 0, 0 |
| 48 | 4, 4, 2 | 2, 2, 2 |

The two were not measured apart. With a fiftieth of a core, a node still counts as down now and then.

Renewing from a process of its own would keep such a node up, but its peers would still wait seconds for each answer.

**Half an hour at full load**, with 12 nodes on three cores that other heavy work shared (load average 90 to 250), and three of them, the leader too, on one core with four hogs: no node was counted as down, and no answer was wrong.
The hogged leader handed over twice, so an election must have given it the lead again between. That makes at least three moves, against a target of two. Elections take no account of health, and were not counted.
