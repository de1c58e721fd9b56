# Followers take the catalog's calls

**Problem.** Every node called the leader. [On 300 one-core machines](three-hundred-machines.md) it was full at 9 jobs a second, while the followers were 80% idle.

## The design

- With five or more members, a node calls one follower (`catalog/choose.go`). It keeps to the member that it dialled first unless that leads or is unfit, so an election moves a third of the nodes, where it moved all.
- Fitness is the test by which a leader hands over, so it has no timer of its own. A node moves to a member only once that has answered a read. Its status would not do: one that is joining or behind gives that too.
- A follower passes on renewals in one batch at a time, and rests for a quarter of an election timeout after each (`etcd/renewals.go`). That replaces the queue of eight.

Reads, commits and fences are as they were. etcd has a follower reach the leader's commit index before it answers.

| Option | Verdict |
|---|---|
| A follower confirms a renewal at once, and passes it on later, as the prototype did | Not taken. It must then stop when its batches fail, by a timer. Waiting for the leader's answer needs none, and costs a renewal up to 125 ms. |
| The leader says which leases are gone | Not built. It would wait for a revocation, or to apply a grant, and hold up the batch. The follower finds that out by a read. |
| Confirm as soon as the leader has | The first version. By the code, an idle node would stay with a follower whose disk had hung, and its watches would stall. The follower now first applies as much as the leader had. |

## Figures

`bench stream --log2 15 --users 48` on 40 nodes and five cores, with two members and two busy loops on each of three more. Three runs of each, in turn, on a quiet machine. Every result was checked, and none failed.

| Build | Jobs a second | Leader, % of a core | Busiest follower |
|---|---|---|---|
| Before | 29.5, 26.1, 23.2 | 21 | 7 to 8 |
| Fewer calls, all to the leader | 43.4, 43.5, 42.2 | 21 | 8 to 9 |
| And to the followers | 75.2, 64.0, 61.3 | 16 | 16 to 17 |

So followers gain 1.5 times, and the two together **2.5, against a target of 3**. The members no longer use all of their share.

| The busiest member's packets a second, when idle | 16 nodes | 150 | 299 | 300 |
|---|---|---|---|---|
| Release 0.3.0 | 816 | 1,615 | | 1,654 |
| Just before | 916 | | | |
| After: the leader | 926, 960 | 954 | 965, 993 | 893 |
| After: the busiest follower | 284, 297 | 452 | 657, 666 | 430 |

## The cost

Each call has one more hop, which was not timed. A follower that is slow, but under the limits of a verdict, slows a fifth of the nodes. A silent member is left 125 ms later by renewals.
Every member still applies every commit, and the leader still has a round of heartbeats for each follower's batch of reads: its packets under load did not fall.

## Under faults

The fault harness ran on eight nodes. A run of nearly every fault found no wrong or stale answer, but twice waited over its 90 s. Both times a cluster of over a hundred had been started on its cores, and the members had no leader.
Two later runs of 21 faults, with the same seed and the two that had been under way, kept every promise. So did about 500 simulated cases on six nodes, which try the choice of a member but not etcd's renewals.
