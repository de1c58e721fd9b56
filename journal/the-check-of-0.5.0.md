# The check of 0.5.0

A model tester, which wrote none of the product's code, recorded what clients sent and got while nodes failed, and checked the record against each promise.
**No acknowledged sample was lost, no answer was wrong, and no private sample leaked.** One bug stranded samples in a spool, and has been fixed.
The runs were on builds from 0e7cc11a to 4fc49b58, and the last three on that one. The harness is not in this repository.

## Promises

| Promise | Judged by |
|---|---|
| Saved, faithful and steady; a move loses and duplicates nothing | Reads against the seeds of what was sent. Rows and checksums never change. |
| Right | A float64 reference in numpy, written from the manual, to 2e-6 or 4e-6. It takes from the product only the transform's length, and which values beside a gap are left out. |
| Latest, and whole or not at all | Each version's life across all nodes' replies, and a counter that may never go back. |
| Once | Repeated keys, batches and requests, and commands that were killed and run again. |
| Finishes and clear | Every job ends, work succeeds in any 30 s, and each error is an expected one. |
| Repaired and collected | Margins at the end, copies from the trash, and no file left after a purge. |
| Sealed with no command | Decoding the disks. |
| A spool | What is stored equals the bytes that had left the pipe, and no write blocks while there is room. |
| An extract | The source's samples, gaps, start and privacy, after the source is purged. |
| Expiry | Only when told, never early or under a join, and to the trash. `undrop` clears it. |
| `--if-stale` | Two killed crontabs at once leave each result current and made once. The next run submits nothing. |
| Privacy, quotas, joins and events | An outsider's reads, totals, members' samples, and one event for each change. |

## Method and counts

Eight real nodes each had a network of their own. In all but two runs their disks were ext4 images, six of them with slow syncs. A power cut shut those down with no flush, if possible just after a job's commit.
The clients were bare HTTP, SQL, the command and Python. The machine was shared and busy.

| In 14 runs | |
|---|---|
| Entries in the record | 199,000 |
| Acknowledged batches, and reads, by HTTP | 9,400 and 31,000 |
| Jobs by HTTP | 5,500: 1,930 read a cache, and 69 redid tasks |
| Results through the command and Python | 1,578 |
| Commands killed | 1,504, with 213 of 266 pipes of DADA, GUPPI and VDIF |
| Extracts, and recordings that expired | 462 and 166 |
| Faults | 191: 30 kills or stops, 26 pauses, 18 series of brief silences, 46 cuts, 25 power cuts of a node and 16 of all, 12 wiped disks, 14 spoilings of caches and spills, and 4 steps of rot or rollback |
| Aimed at | a driver 33 times, the admitter 15, the janitor 13, the leader 11 and another member 14 |

**Fourteen nodes,** four times, had no command but ingests and appends. Of 23 faults, 21 came as a seal began. All 178 versions came to survive any three, within 23 s of the last fault and ingest.
A separate reader and decoder rebuilt each of 333 stripes without three of its files. Then the spares were freed, three nodes were wiped, and every version read back.

**An outage of 160 s,** from before a scan or amid it, blocked no pipe for over 0.06 s. In a first trial, on a machine with a load over 100, one write through Python took 3.4 s.

**The checker can fail.** In the last three runs it caught all 24 falsified records, and the decoder caught all four falsified disks each time. A build whose commits skip the shared sync lost a result within two power cuts, and was caught.

## Finds

| Find | State |
|---|---|
| After a `close`, no command stored the rest of a spool, and the error advised dropping the scan's only first part. | Fixed, and checked in 27 cases. |
| A pipe that is played again, and differs only in bytes that its old spool has freed, leaves the version open. Its samples stay in the new spool. | Open. |
| A job's timeline can be missing just after the job is done. | Open, and not traced. |

## The tester's mistakes

- The program that finds the leader, admitter and janitor could not open nodes' directories after a new migration, and said nothing. Ten runs then struck a random node in their place. Two more were aimed at those roles alone, and the harness now checks that it can find them.
- The checker twice took the lawful expiry of an earlier version for that of a whole name. One run's DADA headers were wrong.
- Four falsified records went uncaught, because they falsified nothing or repeated a complaint that was there already. Those cases were mended.
- One run was starved of processor time and was stopped, so it has no final audit.

## Not covered

- More than 14 nodes, racks, full or hung disks, wrong clocks, changes of nodes, restores, upgrades and dumps.
- Power cuts on 14 nodes or on a recorder, and a drive's own cache.
- The times in the promise of hedges, the cost of a crash in mid-job, and long jobs.
- Searches, which were held only to `verify` and to a result made with no faults. Piped GUPPI and VDIF were held to the same bytes from a file, and VDIF only in 41 stretches.
- Extracts of fewer than 8 bits, of joins or with `--dm`; `{source}`; and the new features through SQL.
