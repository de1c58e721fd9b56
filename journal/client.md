# The client

All figures are from four local nodes with their data on tmpfs, on a shared machine with a load of 30 to 45 on 32 cores.

## Telling a paused node from a busy one

A deadline on each call was not built: `check` and `redistribute` may rightly take minutes, so no deadline is both quick
and safe. The nodes already had an answer in the exchange, which pings a peer while calls to it are open and gives up
after 2 s without a byte. The client uses the same code under a user's certificate. Its pings are refused, since they
are on a path for nodes, but a refusal is a sign of life too. A fresh client reading 16 MiB past a paused node took
2.02 s (`BenchmarkClient/read-past-a-paused-node`).

Moving on means that a request can be carried out twice, or late by a node that wakes. Jobs have keys and batches have
numbers, but the first `Drop` sent only a name, so a repeat could have removed a new signal of that name. It now names
the last version that it means. This was found by reading, not by a failure.

## Reading a result that is stored in stripes

Each row of a result of the transposes runs its whole length, so a request for a range of time takes a sliver from
every row. `Read` can instead ask each node for a range of stripes, and copy them into place. `BenchmarkStripedRead`,
two streams of 2^27 samples, three runs each:

| Box | Cut by time | Cut along the stripes |
|---|---|---|
| 16 MiB | 46, 44, 22 ms | 16, 16, 29 ms |
| 256 MiB | 160, 138, 134 ms | 123, 119, 115 ms |

The stripes were kept, though the gain is less sure than the first trial in [formats.md](formats.md) promised. A whole
export of a 1 GiB result, which reads 64 MiB at a time, was no faster: 1.02 to 1.67 s against 0.84 to 0.94 s. It has not
been measured on separate machines, where there are more rows and each sliver is a round trip.

For comparison, an ingested signal read at 4.2 GB/s in one box of 256 MiB and 1.3 GB/s in boxes of 16 MiB, and 4 KiB took
4.2 ms. Ingesting 256 MiB from memory ran at 2.3 GB/s.

## Full disks

A batch waited out `overloaded` for as long as a restart, so on 75 machines with every disk full an ingest was silent for
120 s. For a batch that answer means full disks or a full catalog, and both need a person, so it now has a limit of its own,
3 s. With four nodes on 400 MiB file systems: two full, the ingest took 0.26 s; all full, it failed in 3.1 s (Python 3.7 s);
with room again it went through, and the export matched. The price: if the only nodes with room are restarting, the ingest
fails and must be resumed, where it used to wait.
