# A node on a very slow link holds up ingests (open)

**Found by** a model tester that had written none of the code.

**How it shows.** With one node of five at 1 Mbit/s, an ingest of 64 MiB took 365 s. At 4 Mbit/s it took 109 s, and 113 s with 73ec1df. With that node cut off it took 4 s. These are single runs. Nothing is lost.

**Cause.** A client sends each batch to the node that the route names, and leaves that node only when it falls silent.

**Not fixed, and no fix was built.** A limit on a batch's time was [the bug before](105-slow-link-saved-nothing.md), since the slow link may be the client's own. The client must compare its nodes, and send a lagging batch to another too.

**Cost.** None.

**Test.** `TestAnIngestPassesOverANodeOnAVerySlowLink`, which is expected to fail. It finishes in 2 s with a fast relay.
