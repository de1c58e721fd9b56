# Transport and failure detection between nodes

## The problem

Every sample of a job crosses a socket two or three times, so on one machine the transport is most of the CPU time,
and on separate machines it is most of the wall time. The same calls must also notice a dead, paused or cut-off peer
in seconds without giving up on one that is only busy.

## HTTP/1.1 over mutual TLS, with records batched

Earlier trials had HTTP/1.1 within 15% of raw TCP and gRPC at three times its cost, so that choice was not reopened.
Small calls later moved to HTTP/2 ([couriers-and-lines](couriers-and-lines.md)).
They also showed TLS costing about 1.1 CPU-s/GB more than clear text, which is more than AES-GCM explains: crypto/tls
makes one system call for each 16 KiB record. `exchange/conn.go` puts a socket under TLS that gathers records into
256 KiB, in both directions.

`BenchmarkFetch`, 1,000 fetches of 4 MiB over loopback, both ends in one process with 4 threads, run alternately on a
shared AMD EPYC (Zen 5):

| | user s | system s | CPU-s/GB |
|---|---|---|---|
| a system call for each record | 2.13, 2.18, 2.16 | 2.55, 2.71, 2.81 | 1.12 to 1.18 |
| batched | 2.05, 2.29, 2.07 | 1.69, 1.51, 1.53 | 0.86 to 0.91 |

A first comparison on one thread showed no difference (1.00 against 0.86 to 1.25 GB/s), and nearly had the code
removed. On one thread there are no wake-ups between cores, and they are what batching saves.

What is left is 60% AES-GCM, 24% system calls and 11% copying. The buffers are taken from a pool only while they hold
bytes: a buffer for each connection would be 256 KiB times some thousand connections on a wide cluster.

## Silence, not deadlines

| option | why not |
|---|---|
| A deadline on each call | A task may rightly take a minute under load. Any deadline is too short for that or too long for a crash. |
| The catalog's leases alone | They say whether a node reaches the catalog, not whether this node reaches it. One-way and partial cuts are invisible, and the leases stall while the catalog elects a leader. |
| All-to-all heartbeats | A million messages a period at 1,000 nodes, for pairs that mostly have nothing to say. |
| **Watch a peer only while calls to it are open** | Chosen. |

Any byte from the peer counts as life, so a saturated link never looks dead. A peer with nothing to say is pinged four
times a second, and after eight silent ticks all calls to it fail. Ticks are counted, not read from a clock: a node
that was itself paused for ten seconds sees one tick, and blames nobody. A wrong suspicion costs time only, because
nothing is deleted or committed on the strength of it.
