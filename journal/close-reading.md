# Reading for rare branches

## The problem

Three checks under random faults, with some 20,000 jobs, had found no wrong answer. Then CI met one by chance, and a close reading of that
package found three more ([unwitnessed-reads](unwitnessed-reads.md)). So the rest of the code was likely to have its own.

## Options

| Way | Cost | Found |
|---|---|---|
| More seeds of the fault harness | three checks | no wrong answer and no loss |
| Each test many times, alone | 4,540 runs | one flaw, in [collection](collection.md) |
| **Each package read by one who had not written it**, who had to show each flaw by a failing test | eight readings | 42 flaws, the catalog's three among them |

The harness repeats what its clients do, and they do what the author thought of. It never restores, sends SQL, reads a file or uses Python.

## What was found

Each has a test that failed before its fix. The worst come first.

| Where | Flaw |
|---|---|
| Python | An append whose close had committed unheard was added again when repeated. |
| Go client, table | Equal samples with a later start were taken for a repeat, and the append stored nothing. |
| Files | Two files of one size, time and beginning had one fingerprint. A VDIF thread could be stored mirrored, or dropped for a clock 11 to 60 s out. DADA files run together had their headers read as samples. Seven lesser ones, of order, dates, notes and plots. |
| SQL | "Cancelled" for a job or a drop that went ahead: 10 of 60 timed-out commits. `NOT IN ((SELECT ...))` and array parameters with spaces missed rows. Seven lesser differences from PostgreSQL. |
| Restore | A version dropped before the backup came back. A second restore lost a job's first result. |
| Second copies | An open ingest with large records was never repaired. An unfinished file on an old disk passed for whole, and one written as its disk returned was listed short. A disk mounted again hid files without an audit. |
| Late requests | A paused node could open an empty ingest after a drop, remove a user who had been added again, or prune a live job's key. |
| Jobs | One hung while its driver had lost only the catalog. A node's orderly stop could fail one, and so could a plan saved unheard. Large filterbanks were refused for want of 1 to 4 MiB: 19 of 72 plans. |
| Messages | Removing a user or version that never was could report success. A batch with too many gaps was told to split itself. |

Nothing was wrong in the arithmetic: 8,684 results were compared with numpy code written from the manual. One missed the tolerance,
and that kind is now a [stated limit](../docs/numerics.md#tolerances). Nor did any reading find a double commit, or a way for the collector to delete a needed file.

## Three choices

**A late ingest request.** Looking for its source among older versions would take a deliberate A, B, A for a repeat, and does nothing after a drop.
Asking first for the name's last number costs every ingest a call. So the request guesses 0, and a wrong guess is answered with the right number.
A new name costs nothing more, and an append one call.

**Dropped before the backup.** A manifest with no record and a number that the backup had already given must have been dropped. For that to
survive a retry, versions are now adopted in rising order. **That fix lost data**, as its review showed: restore an older backup, make the name again, restore a
newer one, and the new version looks dropped. So a version now records which restore it followed. The review was worth as much as the reading.

**Fingerprints.** Hashing a whole file would read 16 GiB twice. Its path was added instead, so files that are moved in mid-ingest don't resume.

## Two that only repetition found

CI then failed in `TestAReplacedMemberLeavesRaftWithItsCertificate`, which had passed 20 times alone on another machine. On this one it failed 41 times in 400,
for two reasons. With both fixed, and the test unchanged, it passed 1,600 times.

- **39 runs.** A removed member, started on its old disk, heard of its removal from a peer and ended. Its node looked for that only after 50 ms, and only while the
  process ran. So it was started again for ever, each time with a new era and an election. That end now has it rebuilt, which is always safe.
- **2 runs.** `replace` asked its own view whether the node was running, and the view had not yet shown the node's start. The steward saw it as live, and so left it in Raft. It now asks the catalog.

A race against a fixed delay shows on some machines and not on others, so 20 clean runs on one said little.

## Left

By reasoning, unless it says seen.

- A late request to add a user can undo that user's removal, which leaves no record.
- A replaced member that wakes within a second of its replacement stays in Raft, though the nodes refuse it.
- A writer that has not heard of a drain may put a copy on that node after its audit. The drain then waits for the next audit.
- A driver retries without a pause if a manifest passes its checksum but cannot be parsed.
- Python's append, repeated from another process and with no `start`, is a new append.
- Seen: planning 64 DMs of 1,024 channels to filterbanks took up to 8 s, and 33 s on nodes of 256 MiB.
- Seen: with the memory fix, some filterbanks are predicted up to 40% slower, as they no longer fall back by accident to larger tasks.
- The FFT kernels were not read.
