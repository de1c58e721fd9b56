# A catalog whose members may forget

This is the design of release 0.2.0, which [recovery from a quorum of logs](catalog-recovery.md) has replaced.

All figures are from one 32-core machine over loopback, shared with other heavy work (load average 20 to 70).

## The problem

Raft assumes that a voter keeps what it has synced. Take members A, B and C. B is down while A and C commit. A comes
back with an old or empty disk, and C is down. A and B are a majority, and neither has the commits. Seen from A and B
this is the same as an innocent restart of the whole cluster with C missing, which has to work. So the knowledge must
be kept somewhere else.

The tests show the loss. With the confinement below switched off, `TestForgetfulMemberAndLaggingPeerDoNotServe` reads
back 5 of 55 acknowledged keys, with no error, for an old disk and for a disk copied afresh from the installation.

## Options

Only the last was built. The others were dropped on the reasoning given.

| Option | Why not |
|---|---|
| After any restart, wait for all members | A restart with one member missing never comes up. |
| Witness a counter that each member raises when it starts | Misses a copy of the disk taken while the member ran. |
| Commit on all members; witness only changes to the set in step | Free when all is well, but each death stalls commits until a timeout. |
| Witness the revision, and refuse a catalog that is behind it | Too late: by then A and B have elected a leader whose higher term overwrites C. And after a power cut an honest member's applied revision trails its log. |
| Witness the log position, and don't start a member that is behind it | An honest laggard is behind too, and its vote is needed. |
| **Witness the log position, and confine a member that is behind it** | Chosen. |

A confined member exchanges Raft messages only with peers whose logs, read from their files, reach the witnessed
position. It can't win their votes, and any of them is safe to vote for. It needn't know whether it forgot or only lagged.

Witnesses are four or six nodes, the members among them, so that two majorities share two nodes and one may forget. Three
have no such margin, and at first a rolled-back disk beside a laggard lost commits there. Now a starting member needs enough
answers to share two with every majority, whatever the number of witnesses. Of three that is all, so a three-node cluster
that suffers a second failure waits for all its nodes. No rule can do better: the two that are up see the same in both
histories. Refusing three nodes outright was the alternative, and would have served nobody better. Two are refused.

## What it costs

`BenchmarkCommit`, 1 KiB values, TLS and fsync, the two kinds alternating, in ms. Each cell has two runs, at load 22 and 72.

| | p50 | p99 | without witnesses, p50 | read, p50 |
|---|---|---|---|---|
| 4 nodes, 3 members | 3.1, 4.2 | 8.9, 14.6 | 2.2, 2.5 | 1.3, 1.5 |
| 16 nodes, 5 members | 4.4, 4.2 | 11.2, 13.9 | 3.1, 2.7 | 1.8, 1.3 |

So witnesses add 1 to 1.7 ms. One node with 64 writers made 1,600 to 4,000 commits a second. Pins die with their
node, and don't wait for the witnesses. These figures are from when each node told them itself.

## The member is a child process

Under a leader that remembers how far an old disk once reached, etcd panics. It also exits on a full disk, and bbolt
panics on a rotten file. A child turns all these into one case: ask the others to remove this replica, and only when they
have, delete its data and join as a learner. The removal needs a majority without this member, so the data can't be the last copy.

etcd checksums its log but not its database. Each value now carries a checksum over key and value, checked on each read,
before a member starts, and hourly.

## Commits that can be repeated

Moving a call to another member after 250 ms is only safe if a commit sent twice takes effect once. Each commit is
conditional on a slot key of its node, and writes its outcome there. A second copy finds the outcome and returns it.

## Evidence

`TestRandomFaults` kills, pauses, wipes and rolls back members under two writers, and checks every value read. Six seeds
of 40 rounds lost and repeated nothing.

## A million keys

`BenchmarkMillionKeys`, 600-byte values. The database was 790 MB, and the largest member 2.6 GB resident.

| | first version | now |
|---|---|---|
| the first 100 keys | 113 ms | 1.3 to 1.5 ms |
| list all, in pages | 18.2 s | 3.1 to 3.8 s |
| backup | 20.0 s | 4.4 to 5.4 s |

The wrong guess was that a limit makes a listing cheap. etcd counts the whole range for every page. Members now answer
pages without the count. Over three runs, loading took 20 to 32 s, a restart of all members 5.8 to 7.3 s, rebuilding a
wiped member 5.2 to 8.4 s, and a restore 12 to 19 s. Serial commits at that size averaged 2.8, 3.2 and 7.8 ms.

## Showing only what is witnessed

At first the committing node told the witnesses, so a read could see a commit before they knew. Two readers told them first, and the rest took the risk.

| Option | Why not |
|---|---|
| Every reader tells the witnesses | A round to six nodes for each read that follows anyone's commit, from each of 1,000 nodes. |
| Read at the last witnessed revision | Another member may have had a later one witnessed, so reads would be stale. |
| **The member holds each answer and each watch's event until it is witnessed** | Chosen, and the only one built. |

One round serves all that waits, and only members call the witnesses. The leader starts it unasked. A read of keys that have stood since the last witnessed
revision doesn't wait ([why no others](unwitnessed-reads.md)). A listing waits for any round under way, because its caller builds on its revision, and an undone number is
used again. Pins that succeed are still answered at once.

Six nodes, six alternating runs of each, at a load of about 50. The reads ran beside 200 commits a second to another key. The
table has the range of the runs' medians, in ms. Noise is most of it, but in every run a listing now cost 0.1 to 0.35 ms more than a get, and before it did not.

| | commit | get | list |
|---|---|---|---|
| before | 2.4 to 3.4 | 0.6 to 1.4 | 0.6 to 1.3 |
| after | 2.6 to 4.7 | 0.8 to 1.4 | 0.9 to 1.7 |

`BenchmarkThousandNodes`, at a load of 30 to 85 and without the longer timeouts of a large cluster, caught a mistake. At first a watch
waited for each change, and gave up after one election time. The cluster then never settled. It now waits for each batch, and six times as long.

| | runs | all join, s | wrongly down | members at rest, % of a core | down with the leader |
|---|---|---|---|---|---|
| before | 2 | 22, 29 | 1, 223 | 61, 61 | 0, 0 |
| holding each change | 2 | 32, 49 | 1,812, 2,052 | 195, 189 | 134, 94 |
| holding each batch | 1 | 39 | 168 | 62 | 0 |

So joining may be slower, claims now being witnessed. That was not settled on a quiet machine.

## Eras

A forgotten vote can lose acknowledged commits, even if it is not cast again. A votes for B in term 6, is rolled back to term 5, and helps C commit
there. B then overwrites that. A commit that is witnessed late, after the rolled-back member has asked for the floor, is lost likewise.

| Option | Why not |
|---|---|
| Witness each vote | etcd has no hook between saving a vote and sending it. |
| Ask the other members for their terms | The candidate may be the one that is missing. |
| **Each start moves to a new era of 2^32 terms, and witnesses refuse marks of earlier ones** | Chosen. |

A starting member asks a jury for the latest era, and has a jury sync the next, which also gives it the floor. It then writes that term in its log.

1. A term is used only once a majority of the witnesses has its era. So the new era is past every vote and acknowledgement that the member gave before.
2. A majority that accepts a mark shares a witness with the jury that has not forgotten. That witness got the mark first, and so it is in the floor, or the era first, and so refused it.
3. So whatever is shown either is in the floor, or was committed in a term in which nobody has forgotten anything.

The cost is an election at each start. The leader stands again as soon as it hears of the era, so that takes a round of votes, not a timeout.
In the test, a member that had been asked to vote in term 102 went on to commit in term 3 before this.

## A member with undone entries

I expected a member that had applied an undone commit to fail, and be rebuilt. A test showed the opposite. It answers any append below its commit index as
accepted, and the sound leader panicked, 16 times in a minute, for as long as it ran. That had been so from the start. If only its database was ahead, it would
skip the new entries in silence (read, not seen).

Now a member reports what it has applied, at its start and if it stalls in an old era. Any log with a later term shows whether that entry was kept. One that
starts behind is let talk to no peer, and none answers a client, before that is known. One that returns from a pause is found within a second, and its leader may
fail first: the test then took 9 to 17 s rather than 7 to 10, and lost nothing.

## Not covered

- A pin can be undone. Its read may then fail, but not be wrong.
- Rot in bbolt's own structure that silently drops a whole record passes the checksums.
