# A catalog whose members may forget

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

So witnesses add 1 to 1.7 ms. One node with 64 writers made 1,600 to 4,000 commits a second. Pins and claims die with their
node, and skip the witnesses.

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

## Not covered

- A read can see a commit that has not yet been witnessed, or acknowledged. A rollback and a second failure within those
  milliseconds could undo it. If the committer dies just then, the steward witnesses it within a second.
  The two readers whose acts can't be taken back tell the witnesses themselves first: the collector, and whoever reports
  a job by its ID. Doing so for every read would add a round to six nodes, and make reads fail when only witnesses are down.
- A node that is paused between a commit or a read and its call to the witnesses is not told if a rollback undid it meanwhile.
  That too needs a rollback and a second failure, before the steward's next second.
- Witnesses don't remember votes. A member rolled back during one election could vote twice in it. Once anything in that term
  is witnessed, the member is confined and cannot. Closing the rest means holding each vote until it is witnessed, or
  skipping terms at each start, which forces an election. Neither was built.
- Rot in bbolt's own structure that silently drops a whole record passes the checksums.
