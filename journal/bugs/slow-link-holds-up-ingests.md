# A node on a very slow link held up ingests

**Found by** a model tester that had written none of the code.

**How it showed.** With one node of five at 1 Mbit/s, an ingest of 64 MiB took 365 s. At 4 Mbit/s it took 109 s, and 113 s with 73ec1df. With that node cut off it took 4 s. Nothing was lost.
Python's client had the same fault, and so had `load` in both.

**Cause.** A client sent each batch to the node that the route names, and left that node only when it fell silent.

**Fix.** A limit on a batch's time was [the bug before](105-slow-link-saved-nothing.md), since the slow link may be the client's own. So the client compares its nodes (`client/pace.go`, `pace.py`).
A batch that has taken 5 s, and for each byte four times the median of the other nodes, is cancelled and sent through another. Its node gets no more for ten times as long.

- A node's figure includes its batches that are still on their way. Over one shared link the first to arrive are the lucky ones, and by them alone the rest would seem to lag.
- If the route has only one node, there is nothing to compare. One batch is moved to find out.
- Each move doubles the time that a batch gets, so one that is slow at every node still arrives.
- The nodes needed no change. They already write a copy elsewhere when its holder has stalled for 3 s, which is why a batch gets longer than that.

Single runs on a busy machine: five nodes and the client as processes, each in a network namespace, with `tc tbf` in both directions. "Sent" is the client's bytes on the wire over the samples'.

| Slow link | Ingest | Before | After | Sent |
|---|---|---|---|---|
| one node, 1 Mbit/s | 64 MiB, Go | 62% after 100 s | 8.5 s | 1.02 |
| one node, 1 Mbit/s | 64 MiB, Python | 58 s | 9.9 s | 1.02 |
| one node, 1 Mbit/s | 600 MiB, Go | | 9.1 s | 1.02 |
| one node, 4 Mbit/s | 600 MiB, Python | | 29 s | 1.01 |
| one node, 200 kbit/s | 64 MiB, Go | | 17 s | 1.01 |
| two nodes, 1 Mbit/s | 64 MiB, Go | | 28 s | 1.11 |
| the client's, 12 Mbit/s | 64 MiB, Go | 47 s, sent 1.04 | 47 s | 1.04 |
| the client's, 12 Mbit/s | 64 MiB, Python | | 48 s | 1.04 |
| the client's, 12 Mbit/s | 64 MiB by scan, Go | | 48 s | 1.06 |

**Cost.** A goroutine and a timer for each batch in Go, and a look at the clock for each write in Python. Neither was timed. Each ingest finds the slow node anew, and a long one tries it again about once a minute.
A client on a slow link may send the first 5 s of one batch twice. Reads and dumps had [the same fault](slow-link-holds-up-reads.md).

**Tests.** `TestAnIngestPassesOverANodeOnAVerySlowLink`, `TestABatchLeavesOnlyANodeThatIsSlowerThanTheOthers` and Python's `test_slow_links.py`.
