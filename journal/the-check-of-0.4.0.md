# The check of 0.4.0

Does the grown system keep [its promises](../docs/promises.md) while nodes fail under load? This check was written from the manual, and shares no code with `faults/`.
It saw no lost data and no wrong answer. It found two wrong errors, neither mended when this was written.

## Method

Nodes ran as separate processes, each on its own ext4 image. Three clusters shared four cores:

| Nodes | Faults |
|---|---|
| 5 | one node at a time |
| 15, with recordings sealed 9+3 and no spare | three nodes, together or 4 s apart, which was `--repair-after` |
| the same, in five racks | those, or a whole rack |

Nodes were killed, wiped, paused, cut off both ways or one way, or lost 15% of their packets. A disk hung by `fsfreeze`. A power cut shut its file system down without a flush.

Clients ingested, appended, piped, read, listed, sealed, redistributed, joined, amended, dropped, undropped, changed access, and ran and cancelled jobs. Most calls went through one random node.
Each was recorded with its start, end and answer. A name had one writer, so the states that a read may see are known. The checker required that:

- a read or listing shows a state that was current during the call, and none older than an earlier reader saw;
- samples are those sent, a join is its members, and a version's rows and checksum never change;
- an open ingest shows its acknowledged prefix, and with one node out a resume asks for no acknowledged batch;
- an `fft` is within 2e-6 of float64, and a search gives the table that it gave before the faults;
- a key makes one job, a cancelled job leaves nothing, and a `set` binds the next request;
- every error says to try again, work goes on without one node, and a sealed recording can be read without three;
- margins return within 90 s, and no file is left once all is purged.

For each of its 19 rules, a record with one falsified entry failed.

A run on 15 nodes ended with only sealed recordings kept. Three nodes were wiped at once: two with seats, or a rack. After the rebuild, three of the six seats were wiped, and one was replaced. Everything was read back each time.

## Results

Twelve runs, three on 772ecfd5 and nine on 16440544, had 38,643 calls and 184 faults. Of those, 31 took three nodes at once, and 11 were power cuts of a whole cluster.
Of 445 calls to seal, 167 overlapped a fault. The catalog recovered from all eight losses of three seats.

Four more trials, on eight nodes, left the last 20 commits in a single log: two seats were cut off, and then three of the other four were wiped. No commit was lost. While that log's node was down, the catalog waited for it.

1. **With a rack down, a search of a small sealed recording can be refused as `internal`:** "json: unsupported value: NaN", in its job's record.
   On e1ace98b, with each rack down in turn, 6 of 20 searches failed so, and none of 20 dedispersions. With every rack up, none did. It was [traced and mended](bugs/a-plan-cost-nan.md) later.
2. **A read of an amendment that overlaps its purge can give `conflict`**, with advice to join the members again, where `not_found` is right. This was seen once. The member was read after the amendment, so a reader that misses one now looks for the amendment again.

## What went wrong, and what was not tried

Single batches were checked in only three runs (314 calls). Three came before that client. In six it asked for short batches without giving a length, and was refused; those calls are left out above.
That refusal speaks of gaps, though there were none.

Not tried: old, full or rotten disks, wrong clocks, 4+2, third copies, drains, restores, checkpoints, overload, SQL and the Go client. Recordings were at most 24 MB, so rebuilds were brief, and no count was kept of the faults that struck one.
