# A node on a very slow link held up reads and dumps

**Found by** a model, which tried them after [the same bug in ingests](slow-link-holds-up-ingests.md).

**How it showed.** With one node of five at 1 Mbit/s, no read, export or dump of 64 MiB ended within 45 s. Through another node alone a dump took under a second, so the nodes already pass over a slow copy.

**Cause.** The clients gave each node a share of the parts, and left a node only when it fell silent.

**Fix.** The parts go through the same comparison of nodes as batches do. A Go client keeps one for all its reads, since an export makes many. Python keeps one for each read or dump.
There a reply gives up its turn at receiving after 0.25 s, or the others would wait behind it and all look slow alike.

Single runs on a busy machine, with `bench/namespaces.sh` and `tc tbf` in both directions:

| 64 MiB | Before | After |
|---|---|---|
| `dump` | over 45 s | 5 s |
| `export` | over 45 s | 6 s |
| Python's read | over 45 s | 9 s |
| Python's dump | over 45 s | 9 s |

**What failed.** Timing only a reply's body passed the tests with relays, and changed nothing on the real link. A slow node first fetches the rows over that link, so the wait for its reply must count.

**Cost.** A goroutine and a timer for each part over 256 KiB in Go, and a look at the clock for each 16 KiB in Python. On a busy machine neither showed above the noise, which was about 30%.
A part that every node is slow to answer may be moved, after 5 s and then twice as long each time, so an error that takes a node over 5 s can come later.
Python's reads of up to 2 MiB are one part, and stay with their node.

**Tests.** `TestReadsPassOverANodeOnAVerySlowLink`, and the last two in Python's `test_slow_links.py`.
