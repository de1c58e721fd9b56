# Building the catalog's recovery

Release 0.2.0's witnesses could lose acknowledged commits to one old disk. [The model](catalog-model.md) chose their
replacement, and gives the designs that lost. This entry is about building it, and what it costs.

## Where members' files go

The design's open risk was a member on a busy data disk: syncs that outlast the election timeout stop Raft. Three virtual
machines of two cores had their disks capped, while one loop ingested 128 MiB recordings and another dedispersed one. A third
timed `chirpdb user add`, which includes starting the program and checking its credential. Each row is one run of about 40 s.
A tmpfs stands for a disk of the member's own, and flatters it.

| Cap | Member's files | Median | 95th percentile | Ingests done | Jobs done |
|---|---|---|---|---|---|
| 60 MiB/s, 300 operations/s | 0.2.0, on the busy disk | 540 ms | 1,409 ms | 16 | 8 |
| | on the busy disk | 388 ms | 834 ms | 20 | 8 |
| | on a tmpfs | 181 ms | 655 ms | 28 | 7 |
| 25 MiB/s, 100 operations/s | 0.2.0, on the busy disk | 1,472 ms | 4,611 ms | 4 | 1 |
| | on the busy disk | 891 ms | 3,057 ms | 7 | 3 |
| | on a tmpfs | 86 ms | 268 ms | 12 | 0 |

No `user add` failed, and no run had a recovery after its first founding. Elections were not counted. Under the lower cap,
jobs and ingests that took over 15 s were given up: three with 0.2.0, and three jobs with the tmpfs. A first run of the fifth row
was thrown away, because its nodes started 14 s apart and the recording was never stored. No spinning disk was tried.

So a busy disk makes commits slow, but less so than in 0.2.0, which synced a witness after the log, and it did not stop Raft. The
files therefore go on a segment's disk by default, where they outlive the system disks. `--data-dir` buys a median 2 to 10 times lower
for those with a disk to spare.

The design also has the member's segment take new pieces last, in space set aside for the member. [Both are built](parity-and-index.md#reserves),
and the member still moves to another disk if that runs out.

## Against 0.2.0

These are from the benchmarks of `internal/cluster/host`, on otherwise idle virtual machines of eight cores. A range is two runs.

| | 0.2.0 | Now |
|---|---|---|
| Median commit, 4 nodes | 3.8 to 3.9 ms | 2.0 to 2.5 ms |
| Median commit, 16 nodes | 4.6 to 4.9 ms | 2.6 to 3.4 ms |
| Commits a second from 64 writers, 4 nodes | 4,900 to 5,000 | 5,500 |
| Median read, 4 nodes | 1.7 to 1.8 ms | 1.1 to 1.3 ms |
| Median read beside 200 commits a second, 6 nodes | 1.4 to 1.7 ms | 1.5 to 1.8 ms |
| First commit after the leader is killed, median and worst of 5 | 0.78 and 1.03 s | 0.77 and 1.02 s |
| `cluster start` of a stopped cluster, median of 7, 3 nodes | 0.60 s | 0.73 s |
| The same, 6 nodes | 0.76 s | 0.81 s |
| A million keys: listing after three members are killed and restarted | 29.8 s | 14.9 s, and all vote 4.1 s later |
| A million keys: an emptied member votes again | 8.8 s | 7.5 s |

The million-key rows are single runs on two different machines, and the old one also loaded at half the speed, so take them only as "no slower".
The cold starts ranged from 0.37 to 1.15 s, since most of each is Raft's random election timeout. The database is now synced every 5 s
or 1,000 changes, instead of every 0.1 s. That was not measured alone here. In the prototype, with syncs of 20 ms, it cut the 99th percentile of commits from 67 to 25 ms.

## Choices that the design left open

- **Every member's files are written before it starts, even an empty one's.** The prototype let etcd join by asking its peers, which finds a member's id by
  its address. A peer that lags could then hand a new process an old id. Now the node chooses the id, and the incarnation is Raft's cluster id. An
  empty member lists itself as a learner, so it votes but never stands: otherwise two empty voters could elect an empty log.
- **An id's low bits are its node's number,** so the membership alone says whose each dead id is. Each step of a rejoin is chosen from that, with no state on disk.
- **The roster is guessed, and then checked.** The voters must be written before the log is applied, but the roster is known only afterwards. Loading twice would double a cold
  start. So a founder starts with the guess, and if the result differs its files are dropped and the recovery runs again.
- **The latest log may be on a node outside the even set,** while the roster changes. The model never had to say who serves the copy. That node then gets two voters, of which one
  never runs. That raises the majority by one, so every majority still includes a majority of the set. The model has this too. With one recovery it holds from four nodes to five
  (1.6 million states) and back (2.0 million). With two recoveries in turn and four entries, growth holds in 9.6 million, and fails without the dead voter. Shrinking also fails without it, but only with more
  entries than have been searched with it. So that case, and the rule that the dead voter is removed last, are still only argued.
- **A roster of one never recovers.** A restore that gives up all other nodes makes one, and its old disk would be its own read quorum. That is the witnesses' first fault again, which a review found here.
- **New machines found nothing beside a node that has run.** An empty log counts as a log, or no cluster could begin. But two reinstalled nodes of three would then found an empty catalog.
- **A restore from a log goes by way of its records,** as one from a backup does. The tail must be applied before revisions jump, because its conditions name revisions.

## What went wrong

A restore with loss first skipped the test of whether the catalog was stuck. Just after it had founded, only one node had a log, so too few logs survived, so it restored again, four
times a second. Each try kept its files, with 128 MB set aside for the log, and one test wrote 42 GB. Now a restore waits for members that are starting, every recovery is followed by a
growing pause, a node keeps only its oldest log and its latest two, and a log sets aside 16 MB.

## Tests

`internal/cluster/recovery` runs real nodes on simulated disks, network and Raft, under `testing/synctest`. Founding, a cold start, a rejoin, growth and shrinking each meet
a crash, a cut, and a power cut with an old disk, at every step. The catalog must come back by itself with every commit. `-thorough` does so for all sizes. Of eight
rules broken on purpose, it caught six. It missed asking only the new set of a changing roster, and never restarting a silent recovery, so each now has a test of its own. Its Raft has no
elections and applies changes at once: those are left to the model, and to the tests on real processes in `internal/cluster/host`.

## The checks for rot, as built

A member that finds its database corrupt ends, and rejoins. One that would found the catalog leaves that to another.

| What is checked | How | When |
|---|---|---|
| A record's key and value | by its checksum | at each read |
| Its revision | against the index in memory | at each read, and on every member before it applies a commit that tests it |
| The changes that a node reads to catch up | against a digest of each revision, in memory | at each read |
| That no record is missing, or has come back | by the **tally**, a sum over all keys and revisions that each member keeps in its database | before a database or a copy is used; on the leader, at each rejoin; hourly |
| The database's pages | by walking them | with the tally |
| The members' addresses, and the version, in the leader's database | against its memory | at each rejoin; hourly |
| Which entries of the log the database has | by the marks that commits leave | at a recovery |
| The roster's copy, and the other small files in `catalog/` | by their checksums; the catalog's own roster overrules any copy | at each start |
| `node.json` and `disks.json` | only that they parse: they have no checksum | at each start |
| That the members agree | by comparing tallies | before a new member votes, and then in each election timeout |

## Founding and seats, as built

- If the node that is founding the catalog fails, another takes over, if it has the same log or the others are enough for a recovery. The first founder may take a minute, and each later one twice as long as the last.
- A member gives up its seat for the sake of racks only while the others could lose one more.
- On three nodes, a crash in the last moment of a rejoin can also stop the catalog until all three run.
- A node reads the places that its member has used before, and clears their logs away once it has a new one. It changes nothing outside the directories that its options name.
  Until its member votes again, each start reads a former `--data-dir`, and waits about 25 s if that disk hangs.
- The leave to lose commits lapses as soon as the catalog runs. After such a restore, each node registers its own address and any nodes that the backup lacks.
  New segments are then numbered from the seconds since 2026, so that none gets the number of one on a node that is still down.
