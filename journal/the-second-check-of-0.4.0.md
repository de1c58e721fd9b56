# The second check of 0.4.0

This check of [the promises](../docs/promises.md) aimed at what [the first](the-check-of-0.4.0.md) had not tried. It shares no code with that one, or with `faults/`.
It found one way to lose a proven recording, and two lesser bugs. It saw no wrong answer.

## Method

Nodes ran unchanged as separate processes, each with its own network and file system, and `--repair-after 4s`. Usually two clusters shared four cores.

Four writers ingested, appended, sealed, redistributed, amended, joined, dumped, loaded, dropped, purged, undropped, and ran or cancelled an `fft`. They used the command and HTTP.
A quarter or more of the recordings were placed by hand, for third copies. Three readers used HTTP and SQL, through random nodes. Each call was recorded with its start, end and answer.

| Promise | The checker required that |
|---|---|
| saved | no live version is refused, and an open ingest shows its acknowledged prefix |
| faithful | samples, and SQL's `stats`, are those of the seeds that were sent |
| steady | a version's rows and checksum never change |
| right | one stream of each `fft` is within 2e-6 of float64 |
| latest | a read shows a version that was current during the call, and no number is used twice |
| once | a key makes one job, and a cancelled job leaves nothing |
| finishes | reads work with a node out, no job fails, and repeated calls, removals and disks' drains end within 150 s |
| clear | no error is `internal` or `corrupt`, and no sound load is refused |
| repaired | status is clean within 120 s of a fault, and at the end no file or third copy is missing |
| collected | the trash comes back whole, and no file is left once all is purged |
| sealed | a version can be read without as many nodes as it says that it survives |

Sixteen falsified copies of each mixed run's record all failed.

## Runs

They were on six commits, from 78f496e1 to 967cf281.

| Runs | Nodes | Calls | Faults |
|---|---|---|---|
| 8 mixed | 8 to 14 at first; one in racks, one with nearly full disks | 57,363 | 69: kills, pauses, cuts, restarts and power cuts; wiped, old, full, rotten and vanished disks. Beside them ran 43 drains, 37 of one disk, 29 removals, 20 additions and 21 rebalances. Removals narrowed 9+3 to 4+2, and 4+2 to copies. |
| 6 restores with loss, from before the seals | 9 or 14 | 10,924 | Two or three disks lost with the catalog, kills while stripes were taken up, or a second restore. Every recording came back. |
| 3 with only proven recordings | 9, or 15 in five racks | 6,351 | 21 wipes of two or three nodes, amid a drain, rebalance, rebuild or removal. |

Nested joins and amendments, with mixed sidebands, offsets, gaps and embargoes, matched a model in numpy 278 times, through dumps, loads and purges. In 72 dedispersions, each gave the result of a plain copy.

One user held 100 stalled reads, and then ran 122 jobs and 40 readers. Another's 264 small reads, ingests and jobs all succeeded. The slowest took 7.5 s, with a node dead.

## Finds

The random faults found none of these. Each came from reading the code and aiming a fault. Each repeated, and passed without its trigger.

1. **A proven recording was lost to two wiped disks, just after it was sealed afresh.** `redistribute` did that, and so did a drain that narrowed 9+3 to 4+2.
   The new manifest was committed with two copies, and nothing falls back on the spare's. Since 4744c4ce its pages get their further copies before the commit. Six aimed wipes then lost nothing.
2. **An amendment made on 13 nodes kept three copies of its page after a seal at 9+3.** With those wiped it could still be read, but status counted a weakened version for good, and `cluster remove` of a dead node did not end in 60 s.
   Since ede7db11 the page is written again, and that removal takes 5 s.
3. **An append that was open at the backup can't be resumed after a restore with loss, if it has since been sealed and its spare freed.** Its close needs the base's old page, and its rebase waits for the close.
   Lost+found lists it whole. This is a [known issue](../docs/known-issues.md).

## Other failures of the checker

- `survives` reads one or two too low for some seconds, while a drain or rebalance moves a proven recording. Its pages still had all their copies on the disks, and nine double wipes aimed at such dips lost nothing.
- A join or amendment in lost+found can't come back if a member was also made since the backup. The manual says that it needs its members.
- Third copies were missing on nearly full disks, as the manual allows.
- One call went to a node that had just been removed. Two more runs ended on races in the harness, and are not counted.

## Leads, and what was not tried

Beside one drain after another, status took up to 113 s to be clean after a fault, and twice did not answer in 10 s. Where it was looked at, it awaited audits. The cores were overloaded, and the cause was not traced.

Not tried: wrong clocks, checkpoints, searches, upgrades, `cluster replace`, maintenance, changes through SQL, and the Python client. Only two runs were on ext4, and so could lose unsynced writes. An ingest had at most 13 MB, so rebuilds were brief.
