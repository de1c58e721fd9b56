# Choosing the catalog's design by model checking

The models are for spin 6.5.2. Each asserts that no acknowledged commit is lost and that no read goes back. They are bounded, and say nothing
of liveness. Figures for the rejected designs come from prototypes, which are not in the project. The chosen design's model is in
`internal/cluster/recovery/model`.

## The problem

A node may return with an old or an empty disk, and Raft assumes that it never does. Release 0.2.0 answered with
[witnesses](catalog-amnesia.md), which passed their tests and the fault harness. A model of them held in the steady state (5.9 million states
on three nodes, 44 million on four), and failed in three ways. A Go test then showed each in 5 runs of 5.

| Case | States | What happened |
|---|---|---|
| An old disk from just after a restore | 1,094,366 | The roster had one seat, which was its own quorum. The node served 5 of 55 keys, and the sound members were rebuilt from it. |
| Three witnesses become four | 8,644,909 | Earlier commits were on two, and a quorum of three shared only the old disk with them. A read gave 5 of 55 keys. |
| A member's entries are undone | 43,914,886 | The leader counted it as a copy. Between 66 and 77 commits were acknowledged that only the leader held. |

All three need a change of membership or an exact order of events, which is why random faults had missed them.

## Designs that lost

| Design | Result | Why not |
|---|---|---|
| Patch the witnesses | not built | Holding back every answer and watch for them had already had three bugs. |
| Four plain voters | fails in 147,300 states | A leader with an old disk wins its old term again. |
| Plain voters that never reuse a term | holds on four (5.9 million); fails on three (1,527), and with a disk from when there were three (6,497) | Clusters have three nodes, and grow. |
| A commit log of our own behind etcd | holds on 3, 4 and 6 servers and through changes (up to 45 million) | It is a second replicated log, with checkpoints, and a round of calls that holds back every answer. It would need fewer members, and slow disks could not depose its leader. |
| An archive beside the data, as in PostgreSQL | not modelled | It adds a synced write to each commit, and replay code for each kind of record. A restore needs all nodes but one. |
| The segments as the truth | what 0.2.0's restore did | Files cannot show which try committed ([restores](restores.md)). |
| Remove a restarted member and then add it, counting the voters in the latest log | fails on four in 3,326,257 | etcd applies a change of voters late. Two of the old three commit, one of those forgets, and three of four miss the other. |
| Recover with etcd's `ForceNewCluster` | fails in 274,591 on three; on real etcd it lost commits in 34 of 100 crashes | It drops the log's tail, and makes a cluster of one whose old disk can later recover alone. |

The last two were the first draft of the chosen design, which had looked sound on paper. `-DPROPOSED` keeps it in the model.

## The design that holds

Raft's log is the only log, a restarted member never votes under its old id, and a cold start founds a new incarnation from a quorum of logs
that shares two nodes with every majority. `long.txt` lists the searches, on three to six nodes, and `quick.txt` those that CI runs.
The quick ones take 29 s on two cores of a busy machine, mostly in compiling. The 31 long ones took 9 minutes,
storing only hashes of states, and the largest has 28 million.

A model that cannot fail proves nothing, so `quick.txt` also breaks 15 rules, one at a time, and each must give a counterexample.
The largest takes 78,105 states. One more search must reach a commit after a recovery and a change of roster.

## A node with two disks

A member whose disk fails carries on with another, with no log and no promise. The first disk may come back.

| Case, on three nodes | Result | States |
|---|---|---|
| The disks fail and return twice, beside two racing recoveries | holds | 5,074,738 |
| The disk returns, the later log and the higher promise stand, and then another node is emptied | holds | 54,458 |
| The same, but the first disk's log is used | fails | 46,423 |
| The same, but the first disk's promise is used | holds | 535,357 |
| Another node is emptied while a recovery from before the failure is still under way | fails | 61,623 |

I had expected a node to count as sound again as soon as it had both disks. The last row shows otherwise. It had promised and reported its
log, lost that promise with the disk, rejoined the old incarnation and acknowledged a commit. Its stale report was still in the recovery's hands. So a
failed disk uses up the one allowed fault until every recovery that overlaps it has ended. The code keeps the promise in memory too, so this also needs a restart.

I had also expected the lower promise to give a counterexample. Within these bounds it does not, since that is only the same one node forgetting again.
