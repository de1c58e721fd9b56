# The last check under faults

Done four times, each time without having written any of the system or its harness. **The final code is `2f4d1cc`**, on which the fourth
check ended. The third ran on `a47b5df`. The second, which ended on `94eee57`, followed the rewriting of the catalog's witnessing, the scheduler, admission, short reads and
the connections between nodes. All but the first used the vector kernels (AVX-512).

**No run of the harness lost acknowledged data, or gave a wrong or stale answer, and no job failed.** That proved less than I thought: after the third check,
[reading the code](close-reading.md) found 42 flaws that no run had met. The fourth check followed their fixes, and found nine more.

## The promises, and what checks each

They come from the design, the README, and the pages on promises, architecture, the catalog, storage, operations, planning, SQL and Python.
The third check compared the list with the README and the page on promises again, and added the rows on relays and silent workers. Of the checks by hand, it made only those two.
The fourth added the three rows between them, and made most of the others again.

| Promise | In the harness | By hand |
|---|---|---|
| An acknowledged batch survives the crash, restart or loss of any one node, and a power cut of all | `saved`, `faithful`, also with real power cuts | Python's ingests, read back at the end |
| A move loses and duplicates nothing, for every reader at every moment | `steady` | `ALTER SIGNAL` under SQL and Python readers |
| A result appears whole or not at all, is as durable, and is within 2e-6 | `latest`, `saved`, `right` | `filter`, and dedispersion of 2^25 samples on nodes of 96 MiB, against numpy |
| Reads see the latest commit, and nothing seen is undone | `latest`, with a client tied to each of up to 8 nodes | SQL sees Python's ingest at once, and Python sees SQL's drop |
| A job finishes or fails clearly. A key makes one job | `finishes`, `clear`, `once` | |
| Under overload jobs are queued or refused, never wrong | no | a full queue, with each node lost in turn |
| A crash costs the lost node's share | timed by `faults loss` | |
| A kill, pause, cut or restart costs only time | all of these, under 23 kinds of fault | kills and pauses |
| A node with an old or empty disk catches up before it votes or answers | by its effects: `wipe`, `swap-disk`, `roll-back`, `amnesia` | the members' logs, on separate machines |
| Copies are rebuilt, and garbage goes | `repaired`, `collected` | repair after each step |
| A long read holds its files. A short one is right, or fails | reads race with drops and moves | stalled reads of 16 and 32 MiB |
| Nodes can be added, drained, replaced and removed in use | no | `add`, `drain` and `remove` with another node killed or paused; `replace` and `remove` of a killed member |
| Four nodes restart with one missing | no | once |
| SQL's scans use the mirror, and Python's calls move on | no | `samples`, `stats`, `signal_rows`, slices |
| A removed user is refused by every node | no | removed while a node was paused, and tried there first |
| A backup interrupts nothing, and a restore recovers later versions | no | a backup with a member killed, more ingests, a restore |
| `--keep` expires, and not early | no | under the same faults |
| A transpose that relays its input is as right, and outlives a node in the same way | not known to be reached | a stream of them on 48, 64 and 128 nodes |
| An open ingest's prefix is readable, and a batch sent twice reads back once | `saved`, `faithful` | Python's appends, repeated after errors |
| A job's results appear together, no number is used again, and a cancelled job leaves nothing | `latest`, `once` | SQL's 57014 means that nothing happened |
| A withdrawn node's certificate is refused | no | 8 probes |
| A silent worker is left after 2 s, and 2 more for each 120 nodes | timed by `faults loss`, on 16 | pauses on 128 nodes |

## The fourth check

It had three rounds, each after the fixes for the one before. Every run had `--rebalancer`, and every run that was started is counted.
Those on one machine had about 6 cores, at a load average of up to 112. The separate machines were nine of two cores, with the client on a tenth.

| Commit | Seeds | Where | Faults | Batches | Jobs done | Reads | Moves | Verdict |
|---|---|---|---|---|---|---|---|---|
| f20f608 | 501-507 | 3 to 16 nodes | 155 | 17,212 | 3,573 | 20,511 | 2,013 | kept |
| f20f608 | 601 | `--defect no-fsync` | 10 | 679 | 176 | 966 | 115 | caught, as it must be |
| f20f608 | 801, 802 | separate | 26 | 6,054 | 1,123 | 6,035 | 782 | kept |
| f20f608 | 803 | separate | 14 | 1,373 | 193 | 1,046 | 173 | **failed** `clear` six times |
| 46e6d02 | 511-516 | 3 to 16 nodes | 130 | 13,397 | 2,842 | 16,482 | 1,671 | kept |
| 46e6d02 | 811, 812 | separate | 22 | 3,954 | 746 | 3,936 | 524 | kept |
| 2f4d1cc | 521-523 | 4, 7 and 16 nodes | 69 | 4,017 | 1,203 | 6,311 | 630 | kept |

Seed 803 had a drain, which the harness does not allow for: its clients asked for segments of that node, and were rightly refused. The worst result used 37% of its tolerance.
`faults loss` at 2^27 missed in none of 48 cases, though 8 struck too late to count. The slowest recovery was 36.5 s, from a full disk on saturated processors, and was not traced.

**By hand**, on five nodes under kills and pauses, each of the first two rounds ran Python, SQL and the command line against numpy, overload, changes of nodes, late requests
and restores. The first had 3,777 appends, of which 1,015 were repeated after an error, 2,103 jobs accepted and 8,744 refused under overload, and 15 restores.
The third ran the mix and 12 restores. No sample was wrong. One version was lost, to two restores that gave its number twice, as the page on storage says.
These scripts were not kept.

| Finding | Outcome |
|---|---|
| A read stalled for 20 s when a machine was back from a power cut within a second | It waited for a keep-alive that I had made rarer [on a wrong guess](crowded-clusters.md#a-wrong-guess-about-idle-machines). Now 5.1 to 5.3 s. |
| A job waited 15 s, probably for a joining worker that had lost only the catalog | Fixed, with a test. The stall itself did not recur, on the old build or the new. |
| `ALTER SIGNAL` and `CANCEL JOB` said "cancelled" after taking effect, in 189 of 556 | Now 40003. None of 544 said so. |
| A drain that was called off and begun again never finished | Fixed. |
| A job with a width was refused as invalid while a node was down | It runs on the rest. |
| Nothing showed that a new member had no vote yet | `catalog status` does, but for a moment after a quick restart on an empty disk. |
| The formula for head and tail lacked its slack | Corrected in the manual. |
| A restore took an uncommitted try of a result, with the same samples and another time | It takes the last try, by the publishing nodes' clocks. |
| An interrupt hung one Python ingest in some 1,600, in a lock of `concurrent.futures` | Left. |

Not explained: 45 s after the load, a plain node used 1.5 to 2.7% of a core, where an idle one had used 1%.

**Speed.** At 2^28 on four nodes, `5bfb585` and `f20f608` ran in turn. Transposes on tmpfs took 1.54 s before (1.40 to 1.59) and 1.60 after (1.51 to 1.81), in five rounds.
In eight more, with the order reversed, they took 1.49 before (1.36 to 1.65) and 1.40 after (1.34 to 1.72). Whichever ran second was slower, so no change is shown.

## The third check

Since the second, the planner has gained rules for large and crowded clusters: relays, whole blocks of nodes, and spared catalog nodes. Tasks'
priorities, admission's overlap, the pace of watching peers, TCP's keep-alive and the catalog's redials have changed too.
Every run that was started is listed.

### The harness on one machine

Each run had `--rebalancer`, and was to do all 23 faults once. They had 4 to 20 cores, most of them beside other runs, at a load average
of up to 350. So their times are upper bounds.

| Seed | Nodes | Options | Faults | Batches | Jobs done | Reads | Moves |
|---|---|---|---|---|---|---|---|
| 401 | 4 | | 23 | 1,792 | 451 | 2,455 | 238 |
| 402 | 7 | | 23 | 1,519 | 423 | 2,170 | 233 |
| 403 | 40 | `--users 8`: the harness crashed, so there is no verdict | | | | | |
| 405 | 5 | `--samples 4194304 --users 2` | 23 | 3,042 | 225 | 1,413 | 129 |
| 407 | 16 | | 23 | 1,896 | 450 | 2,696 | 273 |
| 408 | 6 | `--users 6 --think 20ms --hold 1s` | 23 | 3,487 | 899 | 5,071 | 551 |
| 409 | 34 | | 23 | 2,204 | 539 | 2,941 | 302 |
| All | | | 138 | 13,940 | 2,987 | 16,746 | 1,726 |

The six that ended kept every promise. The worst result used 36% of its tolerance. There were 512 forced rebalances, and 42 jobs redid tasks.
Every client had moved on within 15 s of a fault with the default workload, and within 23 s otherwise.

**The harness runs out of files on a large cluster.** Its proxies hold both ends of every connection, in one process. Seed 403 passed the
limit of 20,000 after three faults, and panicked in `rig.farSocket`. It was not run again, and the flaw is not fixed. Seed 409, with
fewer nodes and users, had 16,500 open near its end. Above that size, use `faults watch`.

`faults loss` met its target in all 24 cases, at 2^27 on 16 nodes and 12 cores. A quiet job took 0.9 to 1.5 s, one that had a node killed
1.1 to 2.2 s, and one that had a node paused 2.0 to 4.6 s. At most 22 tasks were redone.

### The harness on separate machines

`faults watch --rebalancer` ran on a machine of its own. The nodes had `--repair-after 6s`, and the catalog had five members.
The 64 were 16 two-core and 48 one-core virtual machines, all with `--cores 1`, so that jobs kept off the catalog's nodes.

| Seed | Machines | Users | Seconds | Faults | Batches | Jobs done | Reads | Moves |
|---|---|---|---|---|---|---|---|---|
| 703 | 16 of two cores | 8 | 260 | 13 | 5,097 | 981 | 5,203 | 649 |
| 705 | 64 | 10 | 125 | 6 | 2,649 | 524 | 2,782 | 328 |

Both kept every promise. Seed 703 had power cuts of one member, of two together, and of all machines; a member paused, emptied and rolled
back; two-way, one-way and partial cuts of members for 10 to 25 s; a plain node paused, and one restarted behind a cut; and 3% packet loss on all.
Seed 705 had two pauses, an emptied disk, a one-way cut and a member's power cut. Faults were aimed at nodes by number, not at the leader.

Seed 705 also had the case in which plain Raft forgets, for five members: two cut off, a power cut of all, a third rolled back, and the
other two started 10 s late. The first three logged indexes 5,588, 5,589 and 5,046, against 6,093 acknowledged. They were a majority, but
had no leader, and no node served until the others were up. All 64 served within 3.6 s of that.
Seed 703 had the same with only one member cut off. Two members were behind, and caught up from the third before they served.

Outside those cases and power cuts of all machines, batches, reads and jobs never stopped for more than 2.2 s.

### Relays under faults

The harness's record doesn't say whether a job relayed, so a separate program ran one job again and again for each user: 2^24 samples by transpose, on 8 nodes.
The first result was checked against the float64 reference (3.7e-7), and every later one was read whole and compared with it.
A job counts as relayed if its first stage ran on at most 8 nodes. In the rest it ran on 31 or more.

| Seed | Nodes | Users | Seconds | Faults | Jobs done | Relayed | Median, s | Longest, s |
|---|---|---|---|---|---|---|---|---|
| 404 | 48, on 16 cores of one machine | 12 | 180 | 18 | 799 | 696 | 2.3 | 8.2 |
| 406 | 128, on 20 cores of one machine | 16 | 170 | 13 | 744 | 356 | 3.1 | 16.7 |
| 704 | the 64 machines | 14 | 170 | 10 | 545 | 385 | 2.4 | 12.8 |

No job or read failed, every result equalled the first exactly, and each input ended whole, with two copies. 27 relayed jobs redid tasks.

On one machine each fault waited for a job to be under way, and then killed, or paused for 8 or 10 s, its driver, one of its workers or a node at random.
25 of those 31 jobs were relayed. Those of the 31 with a paused driver or worker took 2.9 to 4.9 s on 48 nodes. On 128, where peers are watched at
half the pace, they took 3.6 to 9.1 s. The six longest jobs there were all among the first, which met the first pause. They were not traced.

The separate machines had power cuts of one and of all, pauses, an emptied disk, two-way, one-way and partial cuts, and 15% packet loss on one node.
The longest jobs met the power cut of all. No catalog node drove a job.

That program was not kept, so CI does not repeat it.

## The second check

Runs on one machine had 6 or 12 cores of a shared one, at a load average of 0 to 83, so their times are upper bounds.

### On one machine

Every run had `--rebalancer` and a new seed, and every run that was started is listed. Each did all 23 faults once unless
it says otherwise. Sixteen nodes have five catalog members.

| Commit | Seed | Nodes | Options | Faults | Batches | Jobs done | Reads | Moves |
|---|---|---|---|---|---|---|---|---|
| 8c7797c | 301 | 6 | | 23 | 1,704 | 435 | 2,429 | 236 |
| 8c7797c | 302 | 4 | | 23 | 1,819 | 459 | 2,649 | 259 |
| 7131b16 | 303 | 16 | | 23 | 1,478 | 442 | 2,440 | 263 |
| 7131b16 | 304 | 4 | five rounds of forgetful disks and restarts | 30 | 2,131 | 575 | 3,170 | 326 |
| 7211073 | 305 | 7 | `--samples 8388608 --users 2` | 23 | 7,239 | 239 | 1,367 | 140 |
| 7211073 | 306 | 5 | four rounds of cuts | 24 | 1,972 | 544 | 3,000 | 272 |
| 7211073 | 307 | 3 | not `firewall`, nor two nodes down | 20 | 2,044 | 476 | 2,841 | 287 |
| 7211073 | 308 | 8 | `--users 6 --think 20ms --hold 1s` | 23 | 3,630 | 950 | 5,431 | 595 |
| 447549d | 309 | 6 | | 23 | 2,195 | 533 | 3,299 | 330 |
| 447549d | 310 | 4 | | 23 | 2,278 | 554 | 3,391 | 315 |
| 365c320 | 311 | 16 | three rounds of seven faults | 21 | 1,576 | 395 | 2,244 | 229 |
| 365c320 | 312 | 5 | `--samples 4194304`, five rounds of four faults | 20 | 4,520 | 261 | 1,669 | 172 |
| 64cd5c2 | 313 | 7 | | 23 | 1,902 | 469 | 2,641 | 255 |
| 64cd5c2 | 314 | 4 | | 23 | 2,187 | 508 | 3,176 | 297 |
| 64cd5c2 | 315 | 16 | | 23 | 1,706 | 437 | 2,335 | 242 |
| 64cd5c2 | 316 | 5 | as 308 | 23 | 4,249 | 910 | 5,586 | 566 |
| 64cd5c2 | 317 | 3 | as 307 | 20 | 2,277 | 477 | 3,283 | 335 |
| 94eee57 | 318 | 6 | | 23 | 2,027 | 451 | 2,717 | 310 |
| 94eee57 | 319 | 4 | | 23 | 1,691 | 492 | 2,795 | 280 |
| All | | | | 434 | 48,625 | 9,607 | 56,463 | 5,709 |

The worst result used 37% of its tolerance. There were 1,650 forced rebalances. Only 162 jobs redid tasks.

With the default workload every client had moved on within 10.1 s of a fault. With more users or samples it took up to 39 s.
In the four such waits that I traced, the time went on reading results, which includes the client's own float64 reference on the same six cores.

The checker can still fail: it caught all three broken builds on `365c320` (seeds 601 to 603). The one-copy build showed only as
one failed job in five swapped disks, so that is a narrow catch.

### On separate machines

Twelve two-core virtual machines with `--repair-after 6s`, and `faults watch --users 8 --rebalancer` on a thirteenth.
Their power cuts drop all unsynced writes, the catalog's too.

| Commit | Seed | Seconds | Faults | Batches | Jobs done | Reads | Moves |
|---|---|---|---|---|---|---|---|
| d9a1750 | 701 | 320 | 13 | 8,109 | 1,545 | 9,159 | 1,165 |
| 94eee57 | 702 | 310 | 14 | 8,035 | 1,644 | 9,379 | 1,159 |

The faults were power cuts of each member and of all machines; the leader killed, paused, emptied and rolled back; two-way,
one-way and partial cuts of members, the leader among them, for 8 to 25 s; packet loss of 15% on one member and 3% on all;
a member's disk held to 30 operations a second; and a plain node paused, or lost with its disk.

Each run ended with the case in which plain Raft forgets: one member cut off, a power cut of all, a second member rolled back, and the
third started 9 s late. In seed 702 the first two logged indexes 34,617 and 34,432, against 35,830 acknowledged. They were a majority,
but had no leader, and no node served until the third was up.

Both runs kept every promise. Outside power cuts of all machines, batches, reads and jobs never stopped for more than 3 s.
A plain power cut of all, with a restart 2 s later, stopped them for 4.6 s.

### By hand

**SQL, Python, changes of nodes, users and restore.** Nine threads worked for about 80 s on five nodes, and compared every
answer with numpy's. It ran on `7131b16`, `64cd5c2` and `94eee57`. The last run had 1,873 slices, 340 ingests, 265 filters,
25 large jobs (at worst 5.0e-7), 1,190 rounds of SQL scans, 155 moves and 17 expiries. All 150 signals that were kept read back after the
restore. The only errors were SQL sessions that ended with their node.

**Overload**, on `7131b16` and `64cd5c2`. Twelve threads kept one user's queue full, while each of five nodes was killed or paused.
In the second run 6,464 submissions were refused. The 1,523 that were accepted made exactly 1,523 versions, all within 5.1e-7.

**Stalled reads**, on the same two. Twelve reads stopped after 4 KiB while their signals were moved, dropped, or dropped and made again. Eight
seconds later all ended with the right bytes. The short ones lost their files and ended whole too, so this did not reach a short read's failure.

These scripts were not kept, so CI does not repeat them.

### Losing a node in mid-job

`faults loss` on `94eee57`, with 16 nodes on 12 cores and one run a case. The target is 1.3 times the quiet time or 5 s more.

| Lost | 2^27, killed, s | 2^27, paused, s | 2^30, paused at 10, 50 and 90%, s |
|---|---|---|---|
| nothing | 0.8-1.6 | 0.9-1.2 | 7.2-8.7 |
| worker | 0.9-1.5 | 2.0-3.2 | 10.4, 11.0, 11.0 |
| driver | 1.1-1.4 | 3.2-3.4 | 11.5, 11.3, **12.3** |
| admitter | 1.0-1.5 | 2.0-2.6 | not run |
| catalog leader | 1.0-1.6 | 1.7-3.2 | 10.8, 11.5, 11.0 |

All 24 cases at 2^27 met it, and 8 of 9 at 2^30. The driver paused at 90% missed by 0.1 s, against a quiet 7.2 s, and was not run again.
At most 22 tasks were redone at 2^27, and 28 of 429 at 2^30.

### Findings

1. **Closing a connection to a silent node could take 5 s.** On `64cd5c2`, `faults loss` missed one case: 9.3 s against 1.2, for a worker paused at 90%.
   It came back in 1 of 30 more such cases, as 5.7 s with nothing in the logs. I first guessed at several 2 s silences in a row. A build that timed every
   close then showed one of 5.0009 s in a third miss. A write's last flush runs outside TLS, so TLS saw no write under way, and waited to
   send its closing alert behind it. The write of the rows waited for that, though it had its two copies. Fixed in `94eee57`. With my trial
   of closing the socket alone, 0 of 28 cases missed. That is too few to show much by itself.
2. **A paused driver's 2 s of silence was paid twice.** A 1 s job took 4.7 to 5.2 s, still within the target. The successor asked the old
   driver what it held, and waited for it. After `1564b07` it takes 2.7 to 3.5 s.
3. **A sound catalog was called unavailable** (seed 308, with two other nodes down). By my reading, a failed submission's key was looked up
   with 200 ms to spare, and that timeout replaced the true error. The checker allows any `unavailable` here, so I saw it only by reading the record.
   Fixed in `3b4dd11`, with no test.

A fourth was found by review, after seeds 301 to 308 had passed with it: a connection that closed before its first call was never replaced.

Seen, and left:

- In the case in which Raft forgets, work resumed only 7 to 9 s after the third member started, both times. The cause was not found.
- On saturated processors, small jobs often went from several nodes to one between stages. That was before `d9a1750`, and was not looked at again.
- A member that finds its files rotten ends with a Go panic in its node's log. It is then rebuilt, as promised, but it reads like a crash.

## What remains of the first check

It was on `3d4931c` and just before, with the scalar kernels, on one machine. Nine runs (seeds 101 to 104 and 201 to 205) kept every promise.

**Refused rebalances.** When `9f72702` made the checker require the refusal of a forced rebalance of another user's signal, two in three
of the workload's forced rebalances stopped running. `faults run --rebalancer` adds an administrator who forces one in every job. That client is hired
last, so a seed's other draws are unchanged. It is not in CI: a separate test cost 64 CPU-s for only 6 rebalances, and adding the
client to the existing test would have changed its workload.

**One dead node failed Python's connections to all the others.** Two reads ended in "no node answers (Broken pipe)" while the cluster
was serving. The first guesses, idle connections and the election, were both wrong. A failed write leaves its error in OpenSSL's queue for the
thread (Python 3.11.17, OpenSSL 3.6.5), and each later read that has to wait reports it again, on any connection. The client now empties
the queue. The first version of its test passed either way, since shutting the socket in both directions also empties it.

## Not covered

- More than 128 nodes under faults, or more than 34 under all 23 kinds. So the catalog's longer timeouts and gentler redials, from 300 nodes, met none.
- Relays that are chosen because the holders are few, or very many. Only those for busy holders were reached, and never with a full, failed or rotten disk.
- Jobs above 2^24 samples under cuts, or above 2^23 with bad disks. Larger ones met only kills, pauses and an empty disk.
- SQL, Python, overload, restore and changes of nodes under cut links or bad disks, or on separate machines.
- A full catalog, wrong clocks, withdrawn nodes' certificates, and the AVX2 kernels or a mix of kernels.
- Raft's votes were not watched. Only the members' logs and what clients got were judged.
- Losses at 2^30, stalled reads, relays and clusters of over 16 nodes were not repeated in the fourth check. Its last fix, to restores, met no separate machines.
