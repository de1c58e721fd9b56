# Data that was lost or stranded

Each of these was seen in 0.2.0. The alternatives were weighed by reasoning and not built, since none turned on speed.
The figures are from single runs of local clusters, on a busy 32-core machine.

## Ingesting again compares samples

The fingerprint of a file is its path, size, time and first 64 KiB. A file rewritten beyond that got "All of it had been
saved before", and so did one whose stored piece was gone. Both trusted a record and looked at no sample.

| Option | Why not, or why |
|---|---|
| Hash the whole file for the fingerprint | Every first ingest would read its files twice, and a lost piece would still go unseen. |
| Send everything again | A resumed ingest would cost the network as much as a new one. |
| The cluster lists each stored stretch with its checksum, and marks the lost | Chosen. Only a repeated ingest pays, with one local read. |

Python has no XXH3, but its fingerprint covers every sample, so it sends only what is marked. An original that comes back
from tape has a new fingerprint. If a scan with its description has lost pieces, all of that scan is asked for, so that
success means that every sample matched.

Accepting a loss makes a new version and leaves the old one. A node that counts as lost may still return, and a version's
checksum must never change.

## The trash

A version in the trash keeps its record, so repair and collection needed no change. Its name is free at once, because
dropping a bad ingest and repeating it is the commonest use of `drop`. That lets another signal take the name, which is
why `undrop --into` exists.

Up to 32 batches meet a full disk together, and space appears only several ticks after a purge. If each evicted a
recording, one ingest would empty the trash. So one catalog key admits one eviction, sized to what the ingest has yet
to send, and stays for seven ticks. On a 1,200 MiB file system with three 95 MiB recordings in the trash, a fourth took
the oldest alone, and 3.4 s where the others took 0.4 to 0.7 s. Evicting ahead of need would spare a live recorder that
stall, but deletes data that might never have had to go.

## Appends

Python put the base version in an append's fingerprint, so a script that was run again after its append had closed stored
it twice. Nothing can tell that from a wish to append equal samples again, except a start time. Both clients now take equal
samples with equal starts as one source. A first try kept the whole description in Python's fingerprint, and still
differed from Go, because an append inherits its band and spells the same numbers differently.

The gap before a late append is stored as zeros, as one within an ingest is. Pieces without files would cost no space,
but every reader, planner and repair assumes that a piece has copies.

## Long reads

An export is many requests, and each looked its version up afresh. A lease would need renewals and a clock. A hold is
instead one request that stays open, so it ends when its client does. If the holding node dies and the version is also
dropped, the read fails as not found.

## Python's stalled connection

A silent call asked the node on a new connection whether it lived, and waited on if it did, though the first connection was
dead. A time limit would break calls that are rightly long, so the kernel decides, by keep-alives and `TCP_USER_TIMEOUT`.
Python reports the kernel's verdict as the same `TimeoutError` as its own timer's, and only the errno tells them apart.
With one connection's packets discarded, `list` returned after 20.5 s.

## Storing a signal again

Dedispersed voltages that went through Python or `.npy` lost their DM, and a pulse of 93 times the noise fell to 1. The
`DEDISPERSED_` header keys are now read where every ingest begins, and an exported `.npy` carries its description in a
comment, which NumPy passes over. A file beside it would be parted from it by the first copy. The pulse is 92.57 by every route.
