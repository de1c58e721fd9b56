# The last check of 0.2.0 under faults

Done without having written any of the system or its harness. Everything ran on one shared machine, on 16 of its cores, at
a load average of 35 to 80, with the scalar kernels. No separate machines could be had.

The code checked is `3d4931c`. Its Go code is that of `f5cd70e`: between them lie only documents and the Python fix below.

## The promises, and what checks each

They come from the design, the README, and the pages on promises, the catalog, operations, planning, SQL and Python.

| Promise | In the harness | By hand |
|---|---|---|
| An acknowledged batch survives the crash, restart or loss of any one node, and a power cut of all | `saved`, `faithful` | Python's ingests, read back at the end |
| A move loses and duplicates nothing, for every reader at every moment | `steady` | `ALTER SIGNAL` under SQL and Python readers |
| A result appears whole or not at all, is as durable, and is within 2e-6 | `latest`, `saved`, `right` | `filter`, against numpy |
| Reads see the latest commit | `latest` | SQL sees Python's ingest at once, and Python sees SQL's drop |
| A job finishes or fails clearly. A key makes one job | `finishes`, `clear`, `once` | |
| Under overload jobs are queued or refused, never wrong | no | a full queue, with each node lost in turn |
| A crash costs the lost node's share | only timed, by `faults loss`, which was not run again | |
| A kill, pause, cut or restart costs only time | all of these, under 23 kinds of fault | kills and pauses |
| A node with an old or empty disk catches up before it votes or answers | by its effects: `wipe`, `swap-disk`, `roll-back` and `amnesia`, with a client tied to each node | a member's directory deleted |
| Copies are rebuilt, and garbage goes | `repaired`, `collected` | two copies of everything at the end |
| Nodes can be added, drained and removed in use | no | each with another node killed or paused |
| SQL's scans use the mirror, and Python's calls move on | no | `samples`, `stats`, `power`, `signal_rows`, slices |

## The checker's change for refused rebalances

`9f72702` did not loosen the checker. It excuses `denied` only for a forced rebalance of another user's signal, and it
requires that refusal. A refused job that ran anyway would leave a version that no reply explains.

But the test as a whole got weaker. One job in five forces a rebalance, and with three users two in three of those no
longer ran: seed 203 did 33 and was refused 76. With six users it was 24 and 183. No forced rebalance by anyone but the
owner met a fault any more.

`faults run --rebalancer` now adds an administrator who forces one, on anyone's recording, in every job. That client is hired
last, so the others' draws are as before, and without the option a seed's workload is unchanged. A run then does about 90.
The summary counts them, and two new spoilt records show that refusing an owner or an administrator is a violation.

It is not in CI. A separate test with three faults cost 64 CPU-s for only 6 rebalances, and CI has no such room. Adding the
client to the existing test would have changed that test's workload. So CI, with its two users, still runs about half
of the forced rebalances that it once did.

## Runs

Each did every kind of fault once (`both-copies` needs six nodes), with a seed not used before. **All kept every promise, and no
job failed.** The first three are from before the last changes to the queue.

| Commit | Seed | Nodes | Options | Faults | Batches | Jobs done | Reads | Moves | Forced rebalances done, refused |
|---|---|---|---|---|---|---|---|---|---|
| ed08c6d | 101 | 6 |  | 23 | 1,951 | 398 | 2,253 | 252 |  |
| ed08c6d | 102 | 4 |  | 22 | 1,654 | 343 | 2,296 | 257 |  |
| ed08c6d | 103 | 5 | `--rebalancer` | 22 | 2,142 | 465 | 2,932 | 305 | 92, 63 |
| f5cd70e | 104 | 7 | `--rebalancer` | 23 | 2,287 | 506 | 2,915 | 355 | 106, 85 |
| f5cd70e | 201 | 8 | `--rebalancer` | 23 | 1,939 | 449 | 2,635 | 288 | 89, 90 |
| f5cd70e | 202 | 4 | `--users 6 --think 20ms` | 22 | 5,484 | 898 | 6,968 | 738 | 24, 183 |
| 3d4931c | 203 | 6 |  | 23 | 2,006 | 366 | 2,417 | 254 | 33, 76 |
| 3d4931c | 204 | 5 | `--rebalancer` | 22 | 2,089 | 465 | 2,660 | 278 | 88, 84 |
| 3d4931c | 205 | 7 | `--rebalancer --hold 1s` | 23 | 2,025 | 424 | 2,294 | 248 | 79, 78 |

The worst result used 37% of its tolerance. The slowest answer took 24.9 s. Only 8 to 30 jobs in a run redid tasks.
Seed 105 was stopped in its first minute, unjudged, to make room for tracing the finding below.

The checker can still fail: on `3d4931c`, with `--rebalancer`, it reported a loss from each of the three broken builds, within
22 to 29 s (seed 206).

## By hand

**SQL, Python, `filter` and changes of nodes.** Nine threads worked for about 90 s on five nodes, and compared every answer
with numpy's. In turn: a kill, a pause of a catalog member, a member's directory deleted, `add` with a node paused, `drain` of a
member with another node killed, its `remove` with a node paused, `remove` of a killed member, and one more kill.
It ran four times: once on `ed08c6d`, twice before the fix, and once after. There was no wrong or stale answer, and no
loss. The last run had 840 Python reads, 133 ingests, 276 filters (at worst 3.1e-7), 3,165 SQL scans and 125 moves. Its only
errors were five SQL sessions that ended with their node.

**Overload.** Twelve threads kept one user's queue full, while each of five nodes in turn was killed or paused, and so the
admitter too. Of the submissions, 1,247 were refused, in a median of 0.01 s. The 642 that were accepted made exactly 642
versions, all within 3.1e-7. This ran on the final Go code, before the fix to Python.

These two scripts were not kept, so CI does not repeat them.

## Finding: one dead node failed Python's connections to all the others

In the second run by hand, two Python reads ended in "no node answers (Broken pipe)" while the cluster was serving. That breaks
`finishes`. I first guessed at idle connections that the server had closed, and then at the election. Both were wrong. A trace of
every attempt showed one thread get "Broken pipe" from all five nodes within 0.2 s of one node's death.

A failed write leaves its error in OpenSSL's queue for the thread (Python 3.11.17, OpenSSL 3.6.5). Each later read that has
to wait, on any connection, reports it again. Only a new connection empties the queue, and other threads kept refilling the pools
with old ones. A small TLS server showed the same without ChirpDB.

The client now empties the queue after a failure. The new test fails without that. My first version of it passed
either way, since shutting the socket in both directions gives an end of file, which also empties the queue.
In traces of the same run, five calls met chains of false failures before the fix, and none after it.

## Seen, and left

- A SQL session is tied to its node, and `cluster url` named only one (it now names five). The session waits for as long as that node is
  paused, and ends if it dies. A client given several hosts reconnects to another.
- On four nodes with one wiped, all clients had moved on only after 19.6 s (seed 102). The cause was not looked for.

## Not covered

- Separate machines, real power cuts, and unsynced writes in the catalog's own files.
- The vector kernels under faults, more than 8 nodes, five catalog members, and jobs above 2^21 samples. Nothing aimed at spilling.
- Backup and restore, `cluster replace`, `--keep`, removing a user, and a full catalog.
- SQL, Python and changes of nodes under cut links or bad disks. They met only kills, pauses and one empty disk.
- A returning member's votes were not watched. Only what clients then got was judged.
