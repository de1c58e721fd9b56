# The fault harness, and what it found

The harness was written without having written any of the system. Every figure here is from one 32-core machine shared
with other work, at a load average of 40 to 320, unless it says otherwise. Times are therefore upper bounds.

## The promises, and how each is checked

They come from the design's five promises, the rule that a fault may cost time but never a right answer, and the pages
of `docs/`. `docs/promises.md` gives them to users.

| Promise | Check |
|---|---|
| An acknowledged batch is saved (design 1) | A resumed ingest is never asked for it again. Every later reader sees at least the unbroken prefix. No rows are missing with every node up. All reads back at the end. |
| A read gives what was sent; resends and appends are safe | Samples are a function of seed and position, so the checker works out every read's hash again. |
| A move loses and duplicates nothing (design 2) | Every reply about a version has the same rows and checksum. The mover checks and reads it all through the move. |
| A result is right (design 3) | Every result that is read is compared, whole, with the float64 reference, on input made afresh from the seed. |
| A result appears atomically, several DMs together (design 3); reads see the latest (design 4) | Porcupine, over all versions of a family of names. Clients tied to single nodes ask the cut-off and returning ones. |
| A result is as durable as an ingest (design 3) | The same as for batches. |
| A key makes one job; a cancelled job leaves nothing | Twin and late submissions. A version that no client was told of explains no reply. |
| A job finishes, or fails clearly (design 4) | Stricter here: any failed job is a violation, and so is any error but `unavailable`, `overloaded` or a true `not_found`. |
| Work goes on with a node down | A fault is held until a new batch, read and job have succeeded, and every free client has finished its step. |
| A node with an old or empty disk catches up first | `wipe`, `roll-back` and `amnesia`, judged by the rows above. |
| Copies are rebuilt; rot is found | Before each fault and at the end. Rotten files must go. |
| Past the promises, a clear error and recovery | The error must name the version and both nodes, or the catalog. |
| Garbage is collected | With everything dropped, the segments have as many files as at the start. |
| A crash costs the lost node's share (design 5) | Measured, at the end of this page. |

Not checked: SQL, Python, `filter`, `--keep`, overload, backup and restore, and adding, draining or removing nodes.
Unsynced writes are dropped only from segments, not from etcd's files.

## Choices

**Changes are repeated until their outcome is known.** The usual way leaves a timed-out write open for ever in the
history. Here every change is safe to repeat, so the client repeats it and the model gets one operation with a known
version number. The model is then deterministic, and a write that lands after its client was told otherwise is a violation.

**Proxies, not network namespaces.** They need no privileges. They also make cuts that dropped packets can't: with TCP, a
one-way loss soon stops both ways, but a proxy can hold one direction's data, or only the calls that one side dialled.
Findings 3 and 4 came from those. Held bytes arrive late when the cut heals, which tests fencing. A proxy learns who
dialled from the socket's inode.

**Power cuts by notes.** An overlay build wraps the real directory, and keeps a note of each file and entry not yet
synced. After SIGKILL the harness tears or removes just those files, and brings back unsynced removals.

**Broken builds by overlay**, so the product has no switch. They patch source text, and fail loudly when it changes,
which happened once within twenty minutes. [The simulation](simulation.md) has since given a node an environment, and both the notes and the defects now come from that.

| Build | Fault | Reported |
|---|---|---|
| acknowledges a batch with one copy | `swap-disk` | a recording is lost, 18 s into the run (36 to 148 s with `wipe`) |
| never syncs a file | `blackout` | a recording is lost, after 19 to 60 s |
| publishes a result 3 s before its rows are written | `blackout` | a result is lost, after 21 to 30 s |

`faults/history` also has 21 spoilt records, each of which must break its promise.

## Counts

23 complete runs on 4 to 8 nodes, of 18 to 367 s each, before and between the fixes below. Two of them broke a promise.

| Faults | Batches | Ingests | Jobs done | cancelled | failed | Reads | Checks | Moves | Drops | Infos and lists |
|---|---|---|---|---|---|---|---|---|---|---|
| 335 | 23,179 | 5,103 | 6,263 | 1,171 | 3 | 38,919 | 20,758 | 4,243 | 11,469 | 238,863 |

The worst result used 36% of its tolerance. Only 125 jobs redid tasks, since most are over in a tenth of a second.

The tests (a seeded run of every fault, beside the three broken builds) took 344 s pinned to two cores that other work also
used, with 375 s of processor time. The one-copy build took 171 s of that, waiting for a job on lost rows to fail. It now
gets a disk that is swapped at once. Unpinned, the seeded run then took 125 s and the three builds 82 s. They have not been
timed on two cores since.

On 16 separate machines, `faults watch` ran for 230 s with 8 users, through power loss of one machine and of all, full,
one-way and partial cuts, a pause, and a destroyed catalog member: 4,500 batches, 778 jobs, 4,655 reads and 642 moves.
Every promise was kept. The longest read took 18.9 s, and the longest ingest 11.9 s.

## Findings

No run lost acknowledged data, or gave a wrong or stale answer. Four faults cost more than time, or too much of it.

1. **A job failed when its input was split by stream under it** (seed 12: a task panicked with an index out of range).
   A program is cut from the input's stored boxes. After the move, a rebalancing driver still had the old boxes, and a
   late worker could get the new ones. A plan now records how many there were, and a mismatch starts a new run.
   That job starts again from nothing, which is rare enough to accept.
2. **A driver that can't reach both copies of a row waited, and failed the job after 45 s**, though other nodes could
   reach them. It now hands over after 2 s. I guessed this from a log line of seed 12, and a unit test then confirmed it.
   But I had misread that line: it was a symptom of finding 4.
3. **A deaf node kept its claims for 16 s, not 3** (seed 24, `deafen`). Its renewals still arrived, until gRPC's keepalive
   closed the connection. As the admitter it held up every job. A node that has heard nothing for 1.5 s now stops renewing.
4. **One firewalled node took the whole cluster down** (seed 24, `firewall`: 50 s, until two jobs failed). It led the
   catalog, and Raft was content with the connections that it had dialled itself. No other node could renew a lease, so all
   counted as down. A leader that nobody reaches for 1.5 s now hands over: work went on within 2.9 to 5.1 s in four tries.
   `firewall-leader` aims at this in every run.

When forcing a rebalance of another user's signal became an error, seed 12 reported 75 violations, all of them that
refusal. The workload was left as it was, and the checker now requires the refusal. So those submissions no longer run,
and forced rebalances under faults are the owners' alone, unless `--rebalancer` is given ([final-check.md](final-check.md)).

Seen, and left:

- One `check`, begun 1.5 s before an `isolate` healed, took 60.2 s and then answered rightly. Two flaws that allow it have since been
  fixed, but what set it off is unknown ([dead-connections.md](dead-connections.md)).
- Under a partial or one-way cut of the catalog's leader, the slowest client still took up to 24 s to finish its step.
  Six causes were found later (the same page).
- `check` calls a copy "lost or damaged" when its node has only been down for longer than `--repair-after`.
- A node counts as up for 3 s after it dies, so `cluster status` can look clean just after a loss.
- `cluster status` doesn't say that a catalog member is still catching up.

## The harness's own mistakes

- It took `cluster status` at its word just after a restart, and so paused a second node before a rolled-back one was
  mended. It now waits for the node itself, its audit and its member's vote.
- It first counted progress by any client, which hid a stuck one. Finding 4 became a violation only under the stricter rule.
- It scanned every process's sockets once for each connection when a cut began. On a starved machine, healthy nodes then lost
  each other: the catalog was out for 44 s in one run, and a client stuck for 90 s in another. That cause is inferred, from
  which nodes lost touch and from the 1,000 to 2,000 sockets open. One scan now serves all.
- The first one-copy build also spoilt manifests, so repair never ended and the run reported that, not the loss.

## Changing the nodes, and the catalog without witnesses

The witnesses' three losses all needed a change of membership or a disk from an earlier stage ([the model](catalog-model.md)), and the harness
did neither. It now grows from three nodes, and drains, removes and replaces them. It restores backups, cuts the power during a cold start, crashes a
member as a learner and again with two votes, unplugs a member's disk, and returns disks copied at each of those stages.

These have a test of their own on four nodes, so that the old test keeps its faults and their order. It runs beside the old one, and took 93 s to that
one's 148 s on a busy machine. It has not been timed on two cores. A restore that loses commits is left to the command's tests, since it breaks the checker's rules by design.

Six more runs, on three to seven nodes, lost nothing and gave no wrong answer. One broke a promise (seed 8, three nodes): two clients waited for ever. Every
node in their directory had been removed or had moved, and a client asked for the list only when an ingest's route named a node that it did not know. One in use now asks again every 2 s for each node that it knows,
and that seed passes.

Reading the recovery against its model found two ways to lose commits that no run had met:

- A restore that gave up all but one node made a roster of one. That node, on an old disk, was then its own read quorum. A roster of one no longer recovers without leave.
- A founder whose disk failed after its promise founded the catalog from whatever was left, which could be nothing. The model takes the log from the promise, and the
  code took it from the disk. This came in with the fix for a lesser flaw, that a returned disk was never read again.

## Losing a node in mid-job

`faults loss`: 16 nodes of one core on tmpfs, 2^27 samples by transposes with sent copies, 448 tasks, one run a case. The
target is 1.3 times the quiet time or 5 s more, and at most 56 tasks redone. It is set for 2^30, so at this size only the
5 s applies. The quiet job before each case took 0.5 to 2.0 s. Each cell has the seconds, then the tasks redone.

| Lost | By | At 10% | At 50% | At 90% |
|---|---|---|---|---|
| worker | kill | 1.0, 6 | 0.7, 11 | 1.2, 20 |
| worker | pause | 3.2, 6 | 3.0, 15 | 4.3, 20 |
| driver | kill | 1.3, 0 | 0.8, 13 | 0.5, 16 |
| driver | pause | 3.6, 4 | 3.3, 12 | 3.9, 21 |
| admitter | kill | 0.5, 4 | 0.5, 15 | 0.6, 17 |
| admitter | pause | 2.4, 4 | 2.7, 13 | 3.2, 19 |
| catalog leader | kill | 0.9, 4 | 1.8, 14 | 1.9, 20 |
| catalog leader | pause | 3.4, 4 | 3.0, 14 | 4.2, 18 |

All 24 met it. So did 12 cases by blocks (a worker or the driver; at worst 4.8 s against 0.5 s, and 4 tasks redone).
A kill is noticed at once, because connections close, and a pause costs the 2 s of silence. On separate
machines a power cut looks like a pause.
