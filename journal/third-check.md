# The check of 0.3.0 against its promises

Made without having written any of the system, after [those of 0.2.0](final-check.md). Those checked Python, SQL, restores and changes of nodes by hand, on five
local nodes, with scripts that were not kept. The Go harness never calls `maintain`, `rebalance`, `set`, `dump` or `load`, never asks for a checkpoint, and its jobs are so short that
a fault seldom meets one: 1 in 1,048 redid a task under all 32 kinds of fault. So `faults/clients` is a second workload with its own checker, in Python. It shares no code with the first, and its
reference is numpy with the manual's formula. The two run at once, on one cluster.

**No run lost acknowledged data, gave a wrong or stale answer, or failed a job.** Four flaws were found and fixed. The worst made private data public, and no random run met it.

## The promises, and what checks each

They come from the design, the README, and the pages on promises, operations, the catalog, storage, access, dumps, lost+found, SQL and Python.

| Promise | Go | Python and SQL |
|---|---|---|
| An acknowledged batch or a result survives any one node, and a power cut of all | `saved` | every kept version is read whole at the end |
| A read gives what was sent, and a repeated append adds nothing | `faithful` | slices and `samples()`, against the seed |
| A move changes no row or checksum, for any reader | `steady` | `ALTER SIGNAL` under readers; also through drains and rebalances |
| A result is within 2e-6 | `right` | numpy in float64, by both methods |
| Versions come and go atomically, every node shows the latest, and no number is used again | `latest` | each name is a register, read through one node after another, and must be linearizable |
| A key makes one job, and a cancelled job leaves nothing | `once` | each key is submitted twice, through either client; versions are counted |
| Jobs finish, and errors say to try again | `finishes`, `clear` | the same, and no client waits 120 s |
| Under overload jobs are queued or refused | | 300 at once from one user; each makes exactly one version |
| A crash costs a share, and a restart only the work since a checkpoint | | `tasks_saved` never falls; and by hand, below |
| Rows get two copies again, and dropped files go | `repaired`, `collected` | `check` of every version; the Go count of files covers both workloads |
| Only members read a private signal or its results, from the moment of a change | | "may the outsider read it" is a register, probed by slices, dumps, `explain` and `stats()` |
| A load equals its dump, and is as private | | checksum, samples and the outsider |
| The trash gives a recording back whole | `latest` | `UNDROP`, then reads |
| An event is committed with its change | | exactly one for each kept ingest or append |
| A node with an old or empty disk catches up first | by its effects | by its effects |
| Nodes can be added, drained, removed, replaced, maintained and rebalanced in use | all of the above, meanwhile | the same |
| An ordinary restore loses nothing | the same | the same |
| A restore with loss keeps all from before its backup, and deletes nothing later | | each version is listed, or comes back whole and private from `lost+found` |

**The checkers can fail.** `doctor.py` falsified seed 15's record in 18 ways, one call at a time, and each broke the promise that it should. Three edits to the Go record
(a digest, a checksum, a committed job called cancelled) were caught too.

## Runs

**The last code checked is that of `819c3c6`** on one machine, and of `bd5e276`, which differs only in its notes, on separate ones. The one machine had 24 shared cores, at a load average of up to 115.

| Seed | Commit | Where | Go: batches, jobs, reads | Python and SQL: ingests, jobs, reads | Jobs that redid tasks | Verdict |
|---|---|---|---|---|---|---|
| 901 | before 137ac46 | `faults run --rebalancer` | 3,794, 1,048, 7,185 | | 1 | kept |
| 12 | 137ac46 | `local.sh` | 1,547, 216, 1,655 | 346, 388, 2,255 | 0 | kept, but the script's restore lost nothing |
| 14 | c1b318e | `local.sh` | 1,880, 448, 3,156 | 579, 919, 3,426 | 10 | kept; then **flaw 4** |
| 15 | 851525b | `local.sh` | 1,962, 543, 3,626 | 568, 868, 3,452 | 4 | kept |
| 21 | 14fb350 | 42 machines | 1,000, 559, 3,002 | 218, 462, 1,644 | 2 | kept, with **flaw 2** |
| 16 | f0b6daa | `local.sh` | 2,821, 859, 5,450 | 1,073, 1,151, 5,439 | 3 | kept, with a wait of 112 s |
| 902 | 819c3c6 | `faults run --rebalancer` | 3,423, 1,143, 7,714 | | 4 | kept |
| 17 | 819c3c6 | `local.sh` | 2,206, 463, 3,070 | 620, 763, 3,894 | 5 | one alarm, see below |
| 23 | bd5e276 | 42 machines | 864, 487, 2,702 | 159, 376, 1,368 | 3 | one alarm, see below |

Each run with Python also had 600 to 2,100 jobs in floods. No result was off by more than 3.4e-7 from numpy's. Seeds 11 and 13 were broken off by mistakes in the scripts, or in the tree that they ran from.
Restores with loss ended seeds 15, 16 and 17, and seed 24 followed 23 on the machines: 68, 95, 71 and 11 versions came back whole. Seed 22, which followed 21, has no verdict,
as its audit waited for a sorting that it should first have unblocked.

The machines had one core each, and the clients an eight-core one. `machine.sh` and `record.py` ran on them, with `--repair-after 6s`. Both runs had real power cuts of a member, of a plain node and twice of all;
pauses; two-way, one-way and eight-node cuts; two full disks; an old and an empty disk; `add`, `rebalance`, `replace`, `remove` of a member, and an ordinary restore. Seed 21 also had a destroyed machine,
3% packet loss and a clock 8 days ahead. Of its two requests for maintenance at once, one was rightly refused, so only seed 23 stopped a node under it. Faults were aimed by number, not at the leader.

**The two alarms were the probe's.** Each said that the outsider had read the private recording, in the moment after its ingest opened. With no samples yet, `signal[:10]` is empty and
asks no node. By hand, that slice succeeds with 0 samples, every later one is denied, and so are `dump` and `explain` throughout. The probe no longer counts an empty slice. Only seed 24 ran with that change.

**By hand**, on four local nodes at `f0b6daa`. All were killed when a job had saved 42, 82 and 121 of its 158 tasks. It went on from there each time, to the same checksum, 3.4e-7 from the reference.
A node that was killed under maintenance had no file rebuilt in 10 s, with `--repair-after 3s`. A second node's maintenance was refused, and the files were rebuilt once the first was cancelled.

## What failed

**1. A late `set` made a private signal public again.** I noticed that drops carry a revision and `set` did not. Pausing a node with the request in its socket showed nothing in 32 tries, because the
node sees the closed connection first. With the client's packets lost too, as in a cut, it failed 24 times in 24: `set --project none`, then `set --project P`, both acknowledged, and the signal was public. A member
who had been removed from a project came back as often. Both now take [turns](../internal/cluster/catalog/turn.go), through any client, and a late request is refused if the name has changed hands. Then 0 of 24.
The random runs toggle access 200 to 400 times each, and never met it.

**2. One user's jobs starved the catalog for 50 s.** Commits that lose a race wait in line. If the line stood still for 3 s, as under any fault, all in it tried at once, and never waited again. Only one wins
each round, and the rounds get slower with the crowd. With 150 jobs into one name, on one-core members, commits fell below one a second and the catalog stopped answering anybody. Now only the nearest
behind a stalled place goes ahead, and a loser waits again. In the test, 24 jobs behind a stalled one took 254 tries before, and take at most 72. I first took the slowness for the faults' own.

That fix alone made it worse (seed 16): a commit that failed kept its place until the next tick, and now everyone waited for it. It now leaves at once. With 300 jobs on six local nodes and three pauses of 4.5 s, side by side,
the old code took 11 to 16 s, the first fix over 170 s, and the second 20 to 24 s. So where the catalog is quick, order costs time.

**3. Python could not drop a version whose list of rows is lost**, since it asked for `info` first. That is the very version which the manual says to drop after a restore. It now uses listings, as Go does.

**4. A restore waited for ever for a node that had been removed.** With every member's disk lost, the nodes know only the first roster. `--without` would have done, but the backup says who has been removed, and is now asked.

## Seen, and left

- **Many jobs into one name are still slow.** On the machines, 300 took about 50 s with no fault, and under faults the flood went up to 78 s without a success. Other clients waited at most 21 s, where they had waited 49.
- A restore with loss took 37 s to serve on the machines once, and under 20 s the next time. It takes a second on one. That was not traced.
- After such a restore, versions that were dropped since the backup stop some nodes from sorting and collecting files, until they are dropped again. `catalog found` only calls those nodes unsearched.
- SQL's `ALTER USER`, `ALTER NODE` and `ALTER CLUSTER` took no turn when I read them, so a late request from another client could undo one.
- A `--width` above the cluster's size is refused, in words that speak of the nodes that are up.
- Under load, a rebalance's percentage can fall, and removing a member took 31 and 82 s.

## Not checked

- Signals above 2^25 samples, more than 42 nodes, racks, and more than one disk in a node.
- Filterbanks, profiles, `filter` and telescopes' files through Python or SQL under faults. SQL's transactions and cancelled statements.
- Quotas, `--keep`, the expiry of the trash or an embargo, `accept-loss`, removed users and withdrawn certificates under faults.
- That a crash costs only a share of the *time*. Few faults met a running job: see the column of jobs that redid tasks.
- Rot and failed disks on separate machines, or under Python and SQL. On one machine, `local.sh` kills processes and so drops no unsynced write.
- A restore with loss while clients were still working, and one from an old log.
