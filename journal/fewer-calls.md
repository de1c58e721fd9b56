# Fewer calls to the catalog

On 300 one-core machines the catalog's leader was full at 9 jobs a second, and 1,000 machines need about 30. A job of `bench stream`, with its check and
its drop, made 53 calls. With the renewals that is about 800 a second, and a leader held to the same share of a core filled at about 900. Half of its
time went on serving calls, and 15% on applying commits. So the limit is calls, not keys or bytes.

## What each request cost

`TestWhatEachRequestCostsTheCatalog` runs the real nodes and the Go client on a simulated clock, and counts at the members. It now holds the second figure
of each pair. The read of the credential, which a node makes once a second for each user, is left out here. Keys are puts and deletes, with the commit's slot.

| Request | Reads | Commits | Keys | The janitor's commits afterwards |
|---|---|---|---|---|
| A read, by number | 1, 1 | 0 | 0 | 0 |
| By name | 2, 1 | 0 | 0 | 0 |
| A listing | 4, 1 | 0 | 0 | 0 |
| A batch (a node's first: 3 reads) | 1, 1 | 1, 1 | 3, 3 | 0 |
| A tiny job, whose result's name is in use | 9, 2 | 3, 2 | 19, 17 | 2, 2 |
| `check` | 3, 2 | 2, 2 | 4, 4 | 0 |
| A drop of an old result | 11, 2 | 1, 1 | 10, 8 | 4, 3 |
| A purge of the latest | 18, 4 | 1, 1 | 10, 8 | 4, 3 |
| A drop of twenty | 12, 4 | 1, 1 | 105, 65 | 42, 3 |

The janitor's three commits are now those of a round, for up to 128 results and any number of users.

Counting through the client showed what counting HTTP calls had not. Its purge made three listings of four reads each: of the versions, of the trash, and
one only to learn the revision. It now takes the revision from the listing, and looks in the trash only for a version that is not live.

## The changes

**Reading ahead** (`catalog/ahead.go`). A request names the keys that it expects, and its first read fetches them all. The prototype fetched at once, and kept
its copy for the whole request. A read could then see an older state than the one before it, after a wrong guess or a commit, and every caller would have
had to be checked for that. Now any other call discards the copy, and a repeated read goes to the catalog. What is left is a history that could have
happened without reading ahead, so the callers' logic is as it was.

**A listing is one call.** The prototype took two, and let the second pass without a quorum. A page and the two keys beside it fit in one transaction,
which the member answers as it did a lone page, without counting the whole range.

**A timeline of up to 8 KiB is committed with the results.** The second commit also corrected the job's time, since a transaction can't record its own
length. A client that is waiting still gets the true time. The record is corrected only if it lacks over a second.

**Results are purged and freed in bulk**, 128 in three reads and a commit. Recordings, and results that are pinned, hurt or share something, go singly as
before. The ledgers of all users are added up in one commit each.

**Collectors ask the janitor** (`maintain/inquiry.go`). The design was to tell them in the sweep notices. But a collector is safe because it lists its
files and *then* sees their owner dead. A notice reverses that order, and would need a proof that no owner ever returns, through restores and lost+found.
It would also send every job's holdings to every node, and add a key to every commit. So the janitor gathers questions for half a round, and then reads
once for all. The order stays, and nothing stored changes. Files go about a second later on a small cluster. On 1,000 nodes they go within 12 s, where the
collectors had been slowed to 32 to spare the catalog.

**The scrubber** was found by the test, whose counts would not settle. It lists an owner's files and then reads one a tick. Each that had been collected
meanwhile was reported as damage, and cost a read of the catalog: up to 500 a second on 1,000 busy nodes.

A batch's empty commit had already become a read. The one that is left follows a refused publication, and stays a commit.

## What each gains alone

`bench stream --log2 15 --users 48 --signals 3 --warmup 4s --for 12s` on 40 one-core nodes, which checks and drops every result. Each cluster had eight cores
of an EPYC. Two members and two busy loops shared each of three, so that a member got about a fifth of a core. Three or four clusters ran at once on one disk.
In the first run of the first four rows, the host was short of processors.

| Build | Jobs a second, in three runs | Files left 6 s after the last drop |
|---|---|---|
| 0.3.0 | 20.4, 21.2, 27.8 | 998 to 1,440 |
| Before these changes | 18.4, 18.5, 24.1 | 1,639 to 2,115 |
| Reading ahead, and listings | 24.0, 32.8, 33.4 | 1,785 to 2,656 |
| Collectors and the scrubber | 18.5, 20.4, 25.1 | 1,525 to 2,229 |
| The timeline | 22.8, 31.3, 25.0 | 2,047 to 2,192 |
| The bulk purge | 22.0, 30.2, 29.4 | 27 to 32 |
| **All four** | **38.2, 37.2, 37.2** | **31 to 32** |

The ranges of the single changes overlap the base's, and the last three rows ran three at a time, not four. So only reading ahead and the whole are clear gains
in rate. The bulk purge is what lets the janitor keep up. The collectors' change gains nothing on 40 nodes, as expected. The client's skipping of the trash came later, and was not timed.

Another set of three runs gave 29.5, 26.1 and 23.2 before, 43.4, 43.5 and 42.2 with these changes, and 75.2, 64.0 and 61.3 with followers taking the calls as well. That is 2.5 times,
where 3 was wanted. The members then used 16% of a core and not 21%, so the nodes' five cores may have been the limit.

## A wide job

These are the reads of the whole cluster for a job of 2^26 samples, and for its drop, until 14 s after each. They are single runs on a busy machine.
Kinds of read that the cluster made in four idle seconds are left out, and so is a census. Those of 0.3.0 were counted earlier, by taking off the idle rate.

| Nodes | 0.3.0 | Now |
|---|---|---|
| 16 | 34, 44 | 13, 9 |
| 300 | 78, 135 | 12, 26 |

On 300 the job took 64 nodes. At least 7 of the drop's 26 were the pruning of history, which comes once a minute. Its collectors took five readings of two calls, and on 16 nodes two.
That number is bounded by time and not by nodes: there are at most two readings in a round.

The p99 of reads and listings at full load has not been measured again. A read still needs a round of Raft, which waits behind the log's sync.

## The prototypes

These are from single runs of the same stream on 0.3.0, on a busy machine.

| Build | Jobs a second | Busiest member's ms a job |
|---|---|---|
| 0.3.0, twice | 19, 21 | 9.9, 9.2 |
| Fewer calls | 28 | 7.1 |
| Followers take the calls | 36 | 4.7 |
| Both | 55 | 3.3 |
| Both, with paced rounds of Raft and a tuned runtime | 52 | 3.4 |

| Not taken | Why |
|---|---|
| Group commit | A full etcd batches already. Pacing its rounds halved the packets at 100 jobs a second, doubled the waits, and did not raise the limit. |
| A leader's lease for reads | It did not raise the limit, and cut a read's median in a flood to a third but not its p99. Reads would rest on clocks. |
| Believing a numbered version's record for a second | It would rest on clocks' rates. Not built. |
| Records cached by revision | The head must still be read, and the record now comes with it. |
| A sharded catalog | Holds, quotas, epochs, listings and recovery would cross shards. Six larger machines are cheaper. |

## Not built

The design guessed 1.5 times more from changing fewer keys. The bulk purge and the timeline took the easy ones. Three remain, and none was measured:

- Keeping `job/uses` in the admitter saves one small key a job. A draft needs the count before it calls the admitter, and an election would lose it.
- One ledger in place of two saves a put and a delete, and needs a migration.
- Freeing a result in its drop's own commit saves a record and two small keys. But it adds a notice for each drop, and two reads that the janitor now makes once for 128.
