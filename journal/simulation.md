# Whole clusters in one process

## The problem

The [harness on real processes](fault-harness.md) found no wrong answer in 20,000 jobs, and then [a reading](close-reading.md) found 42 flaws. Its faults
strike at moments, and a rare branch is open for a millisecond. Since then the storage, the catalog's recovery and most of the job engine had been rewritten.
So a fault had to be aimed at a step, and a run had to cost about a second.

All figures are from one 32-core machine that other work kept at a load average of 20 to 100.

## Choices

Of the options that lost, none was built unless it says so.

**The catalog's seam is under its client.** An interface in place of `catalog.Catalog` would be quicker, but would leave out the slots that make a commit
safe to repeat, the hedging and the leases. Those are what a lost reply tests. So the real client speaks gRPC to `catalogtest.Memory`, and the real host and recovery start
members that stand in for etcd's processes. A restore, with loss or without, thus runs the product's code but for the writing of etcd's files.
One seeded conversation of 300 rounds is held with both `Memory` and etcd, and every answer and revision must agree. It failed at its 14th answer: etcd refuses
a key that is put twice even on the branch that is not taken.

**Real HTTP and TLS, on streams in memory.** Calling handlers directly would save the handshakes, which are 27% of a case. It would also skip the watching
of peers, the resends and the certificates. Each write has a seeded delay, so few things happen at one instant, and one thread runs them all.

**A step is named by its kind and its count,** as in the third commit that changes `job/active`. One count over all steps would shift with every poll.
A failed call stays failed for its resends, for 9 s. Otherwise the transport would hide it, and the caller's own branch would never run.

**A repeat goes on until the scenario ends.** At first a call was repeated once, after a drawn delay. A late request does harm only in a short
window, such as just after an undrop. Repeating it every half second tries all the windows in one case.

**A rival acts at the fault.** In four scenarios a second user drops or moves the signal as soon as the fault is done. With a stall, that
puts the whole of one operation between each two steps of another.

**The nodes' randomness is not in their environment.** Some 30 places draw names, shuffles and pauses. Seeding them would not make a run repeat, since
Go also draws in every `select` and every walk of a map. Naming steps by kind does most of the job: three cases with a flaw put back each failed 5 times in 5.
One with drawn faults did not fail again in 3 tries.

**What stayed global.** The pool of buffers is the process's, and so is the log. The hold that reads put on jobs can now be a node's own.
Two of a segment's locks were held while the disk worked. They are now channels, because waiting for a mutex stops the simulated clock.

**The seams cost nothing that can be measured.** On a quiet 32-core machine, `chirpdb bench --pin --repeats 5` ran alternately on the commit that gave a node
its environment and on its parent. The medians were 0.86, 0.86, 0.81 and 0.70 s after, and 0.87, 0.77, 0.81 and 0.78 before, with processor time within 1%.
The seam for scratch files came later, and was not timed by itself.

## What it found

The first 955 cases found nothing, with only the checks of the real harness. Those let a check mend what it finds before anyone counts copies, and take
the nodes' word for how many files they have. A case now also requires two copies at the first check, looks at the disks and the catalog for leftovers, and bounds every wait.

| Flaw | Found by | Now |
|---|---|---|
| **Ingesting a recording again said that all was saved, though a piece was lost.** One copy was gone, and the other's node was down or had crashed as it was rewritten. | 12 of 206 cases of `heal` | Rows with no copy to read are sent again, or the ingest says what it waits for |
| **A late drop undid an undrop.** A late undrop could undo a drop. | a repeated or late drop | Both carry the catalog's revision, and are refused if the record is newer |
| **With one node silent, all the others led a recovery at once,** round after round. Every poll waited 2 s for that node, which outlasts their turns. One recovery took 41 s. | a crash beside a lost node | A node waits its turn after the poll, and looks again. Recoveries clashed in 16 runs of 20 before, 3 with the turn, and none with a random part added |
| A node on an old disk was shown as sound until it had asked for its audit, which a slow catalog delays. | a failed commit after a start | It counts as being audited from its start |
| One failed call to a node that had just started ended its audit, so its old disk was shown as sound. | a lost reply; 4 runs of 8, and now none of 12 | An audit waits for every live node, even a suspect |
| A file whose size could not be read once stayed out of the index, and so was neither collected nor offered to its other home. | a failed stat or open | It is listed with size 0, as a torn one is |

It found no wrong result, no double commit and no loss of acknowledged rows.

| Run | Cases | Met their fault | Seconds, summed over processes |
|---|---|---|---|
| Every fault at one step of each kind, 29 scenarios, seed 3 | 8,405 | 7,935 | 9,574 |
| Up to four drawn faults, 30 scenarios, 4 to 6 nodes | 900 | 898 | 1,683 |
| Two steps of each kind among commits, requests and the calls of jobs and repairs, other seeds | 2,103 | not counted | not counted |

The first row ran as the flaws were being fixed, so its later scenarios had later code. The others came after five of the fixes, and the last row found the sixth.
A case misses its fault when a poll or a repeated task has changed the count of its step.

## Flaws put back

Each is from [the reading](close-reading.md) or from release 0.2.0's restores and late requests, or is the nearest that today's code allows. It was switched on alone,
and only the scenario and kinds of step that could show it were enumerated, until a case failed. So this says what `make sim` catches, and not what the sample does.

| Flaw | Caught by | Runs |
|---|---|---|
| A late request opens an empty ingest after a drop | a repeated call | 11 |
| A late removal takes a user who has been added again | a repeated call | 7 |
| A late addition undoes a user's removal | a repeated call | 6 |
| A key makes two jobs | a lost reply | 3 |
| A job hangs while its driver has lost only the catalog | that loss | 13 |
| A directory's sync is skipped | a blackout | 14 |
| A restore deletes the files that its backup does not know | no fault | 1 |
| A restore gives a version's number twice | no fault | 1 |
| An open ingest is never repaired | no fault, once the lost node was one with files | 1 |
| A disk that comes back is not audited | no fault, with an old disk | 1 |
| A repeated append is stored twice | no fault, once the scenario repeated its append | 1 |
| A plan that was saved unheard fails its job | **missed**: the driver now plans again | 16 |
| A node's orderly stop fails a job | **missed**: no job failed when handlers were stopped first | 123 |
| An unfinished file on an old disk passes for whole | **missed**: no scenario copies a disk in mid-write | 143 |
| Jobs run again after a restore with loss | **missed**: no backup is taken in mid-job | 8 |

So 11 of 15 were caught, three of them only after a miss had been looked into. The worst blind spot was that the seed often packed a recording on one
segment, and the node that then lost its disk held nothing.

## The harness's own mistakes

- A bubble's clock starts in 2000, and numbers after a restore count from 2026.
- It listed the keys that may outlast a case, and so failed as soon as a feature added one. It now lists those that must go.
- It counted a call's failure as over while its resends were still being failed.

## Left

- No pauses, one-way cuts or slow tasks, no real etcd, and no SQL or Python. A node's settings and its members' promises are real files, which lose nothing in a crash.
- The tests of the storage and of jobs still use `rpctest` and `membertest`, on loopback and real time, since they reach into a node.
  Giving them `Memory` in place of etcd was built. It took the storage's from 47 to 38 processor-seconds, but nodes then stopped so soon that one test of jobs
  raced with the removal of its directory, 4 times in 150 against none. That was not worth 9 s.

## A late start as a fault

`late-start` cuts all power at a client's change or a commit, and starts one node up to 20 s after the rest. Its first enumeration failed two cases, `restore-with-loss` and `seal-restore-in-rebuild`.
In both, lost+found had a file that no restore had forgotten. The late node sorted its disk after the cluster had moved on, so it kept a file that had been written or freed since. It can't tell those from forgotten ones, and keeping them loses nothing.
So that one check is left out under this fault, and under no other.
