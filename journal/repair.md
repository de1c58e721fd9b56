# Finding and replacing lost copies

This describes format 1. [Storage for a year](a-year-of-storage.md) says what replaced it, and why.

## A rolled-back disk looks healthy

A dead node is easy. The hard case is one that returns with an old disk: its files are valid, its identity is right, and
nothing local shows that some are missing. A disk identity would catch only a wipe. So nothing tries to tell: every start
asks for an **audit**, and lost nodes, failed segments and drains get the same one.

The janitor walks the version records. Each has a bit for every node that it uses, and those that match are handed to
the other nodes in turn. The mending node asks the holders which files they have, by name and length. Each missing copy
is remade by the node that has the other, at up to 64 MiB/s a node, and one transaction switches the version. A version
that can't be mended is marked hurt and tried again; so is one in which a read or the scrubber met rot.

The cost is that an ordinary restart has every version on that node looked at. The bare walk of a million records took
35 s on a shared, busy machine, and the manifests come on top. I have not timed a whole audit at that size. A new janitor
starts it again from the beginning, and a second lost node waits for the first walk to end. These are the weak points.

The same 35 s showed that `cluster status` could not walk everything whenever a node was down. It now stops at 20,000
records, and says so.

## The audit misses what is not yet committed

A job writes a copy on node 1. Node 1 is wiped, restarts, and is audited: nothing is missing, because the job has not
committed. The job then commits a copy that doesn't exist, and nobody will ever look.

Asking every holder at every commit would put the slowest node on the critical path, and still leave a gap before the
transaction. Instead the janitor rewrites an **epoch** key before each walk, and every transaction that adds copies is
conditional on it. A writer that sees an epoch newer than itself asks its holders, and copies again what is gone. So each
copy is either committed before the walk, and audited, or checked by its own writer. A quiet commit asks nobody.
`TestPublishReplacesCopiesLostSinceTheyWereWritten` fails when the epoch is ignored.

## Never strike off a copy first

A copy leaves a manifest only in the transaction that adds its replacement. If both nodes of a piece are away, repair can
do nothing and the record stays, so the rows return with either node. It follows that declaring a node lost too early
costs only copying, which is why a minute is enough.

## Appends

The first version mended each version by itself, so a file shared by a hundred appends would have been copied a hundred
times. Versions of one name are now mended in order, and each borrows from the one before. Hurt versions are still
retried independently, and a redistribution moves one version, so both can still unshare files.

## Figures

Twelve local nodes on tmpfs, shared machine, `--repair-after 3s`, 1 GiB on the killed node. Two copies again after 7.1 s
with scattered mirrors and 21.3-21.6 s with paired, of which about 6 s is noticing and waiting. The paired case is the
throttle: one source at 64 MiB/s. Moving the same signal to all segments, which is not throttled, took 0.2-0.6 s.

## After a catalog restore

A manifest repeats its version's record, so the segments alone say which versions exist. Collection stops until every
node's manifests have been compared with the catalog. One that is newer than its record, and whose pieces all exist, is
adopted. A manifest doesn't say whether its transaction committed. So a result that was complete and checked, but whose
commit was refused in the seconds before the catalog was lost, can appear. Batches of an open ingest are recorded only in
the catalog, and those since the backup must be sent again.

## Repair, as built

A group that is too large for a move **splits**, in one commit, into ranges of its pieces' file names. Each range is then a group with its own homes.
An ingest's names follow each other in time, so a range keeps its runs. Groups never join again.

| Event | Noticed | Then |
|---|---|---|
| A node is down | within seconds | reads use the other copies, and writes go elsewhere |
| It keeps its place in the catalog, but no node can call it | within 20 s | it counts as down |
| It stays down for `--repair-after` (1 minute), and is not under maintenance | by each node that shares a group with it | its copies are rebuilt |
| It flaps, and its outages add up to that | the same | its copies are rebuilt, even while it is up |
| Several nodes are lost within 15 s, or in one rack | the same | the rebuild leaves a tenth of each segment's capacity to jobs and ingests. What has not moved when they return stays on them. `cluster drain N` lets it use all the room |
| They are most of a rack | the same | also, rows that could still lose a node wait for 6 hours, or for `cluster drain N` |
| A group's new home is slow or flapping | within about 10 s | the group goes to a sound one, if any has room |
| A node starts, perhaps with an empty or old disk | every start asks for an audit | each of its groups is compared with the other home by a checksum of its file names, and the missing files are rebuilt |
| A disk refuses a write, or its directory vanishes | at once, or within 2 s | the segment is failed and its copies are rebuilt; the node's other segments work on |
| A disk syncs nothing for 20 s, or ends no read | by a trial write every 5 s, or a read that is under way | the same |
| A failed disk works again | within 2 s | it is audited, and takes writes |
| A disk has under 2% free (or 1 GiB, if that is less) | at the next write | it takes no new files. On the catalog's disk it stops sooner, to leave the catalog a tenth, and at most 16 GiB |
| The room left is under 5% of a segment's capacity, which is its files and the free space | at the next write | it takes recordings and repairs, but no results |
| The room left is what the ingests under way have yet to fill, and that 5% | within seconds | it takes no results either. That keeps at most half of the capacity, for a minute after an ingest's last batch. A pipe's length is unknown, so it has only the 5% |
| A sector rots or can't be read | by a read, `check` or the scrubber | the read restores it from the file's own parity, and it is rewritten in place |
| More than two pages in 2 MiB do | the same | that copy is replaced |
| The node's user may not open a file | at each start, or by a read | the same |
| A home refuses a copy for lack of room | as it is rebuilt | the group moves, and the caches are emptied |
| A group's new home has too little room, beside the other groups on their way there | before it is copied | it goes to a segment that has enough |
| No disk has enough | the same | it splits over the fewest disks that have twice the room, or else all. If together they have too little, a rebuild copies what fits, and a drain waits |
| A directory holds another segment's files | at start | the segment is failed, and nothing in it is deleted |

A copy is deleted only when all its group's homes have their files, so rows whose nodes are all away come back with them. While a group has nowhere to go,
the disks that it was sent to earlier also delete each file that a home and one more node have just read from their own. Each
node rebuilds eight groups at a time, and eight more of stripes that still have a margin. The least margin goes first, with no limit on the rate but that users' work goes first. The scrubber reads each segment once in six days, or sooner if it has few files.
For 11.2 TB that is 22 MB/s, and it can do 900 MB/s on a disk that is quick enough.

`chirpdb cluster status` lists versions with rows that have one copy within reach, or none, those in the trash too. It looks at up to 500 of the
affected versions and 16,384 pieces of each, those known to be damaged first, and says when there were more. It says "Every row has two copies", counting third ones, only if that also holds for what
loads and jobs have saved, for notes and for lost+found, no audit is under way, and every version of an earlier release has been converted. `cluster maintain` and `cluster remove` go by the same evidence, but count on no third copy.
Status also names the open ingests (`unnoted` in JSON) whose notes, which `catalog found` would need, lack a copy.

No node knows of a file that both its homes lack, so an elected node, the janitor, takes a **census** of all versions. It does so when two nodes lose disks together,
when a node starts on an empty disk or while another stays out, after a rebuild or a restore with loss, and once a week.
Rows that can still be read from a failed disk are then copied off it.

By `go run ./bench/year bin/chirpdb DIR rebuild`, five nodes on one shared disk rebuild 600 MB/s of copies, and four 400 MB/s while a user reads. See also the chance of loss.

Rows get a third copy only on a disk that is over a quarter free beyond what ingests under way will need. A job is admitted as if third copies' room were free, while the rows' other two copies are within reach.

### Rebalancing

`cluster rebalance` moves groups as a repair does, so it changes no version, and treats open ingests and the trash like any other rows.

1. It moves whole groups. No disk gives more than it has too much, or takes more than it lacks. The groups that two nodes share go to one node, so runs stay whole.
2. If the groups are too large for that to be enough, as on a small cluster, it splits some and moves their parts.

A segment is given no further move while it has 1 GiB of them, so that a repair never queues behind much.

| From | Stored | Moved, over the least for perfectly even disks | Nodes are then within | Basis |
|---|---|---|---|---|
| 8 nodes to 10 | one recording of 64 pieces, and a short append | 0.99 | 7.7%, which is one piece | `go test -v ./internal/storage/store -run EightNodesToTen` |
| 8 nodes to 10 | five recordings | 1.01 | 1.7% | the same |
| 75 nodes to 80 | 150 recordings | 0.996, in 3,030 groups | 0.3% | the plan alone: `go test -v ./internal/storage/placement` |

It does nothing if the nodes are within 4% of each other and each node's disks within 10%. A move that keeps failing keeps its copies for up to an hour.
