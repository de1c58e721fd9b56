# A storm of handshakes

## The problem

On 75 machines a fold of 296 channels took 110 s in a crowd, against 1.7 alone, and sound nodes were taken for silent ([where-the-time-goes](where-the-time-goes.md)).
In an earlier crowd, 57% of the nodes' profiles during such jobs was TLS handshakes. Four things fed it:

1. A task reads a sliver of every piece, 32 to a request. A request that took 0.2 s became 32, each on a connection of its own, and half of those went to the same holder.
2. A request to a piece's home had the same 0.2 s, though the home might first have to fill its cache. It then became 32 requests to that home.
3. Shared requests were not timed, so a node learnt its holders' pace only from the storm.
4. Every call that found no connection free made one, even if it then took another or gave up. By reading, one that waited 2 s for its handshake could be taken to have gone astray, which hung up the peer's other connections.

## The design

**Late slivers stay in shared requests** (`replica/slivers.go`). A read goes in rounds. Slivers that arrived whole are kept, and the rest are grouped afresh by their next copies, with twice the time.
A home is given 10 s, as for a whole piece. Once all of a sliver's copies have been late it is grouped by disk, so that a hung disk does not hold up its neighbours.
A sliver is read apart only if each copy in turn has given an error, or to be decoded, within the allowance for that.

**Calls take turns to connect** (`rpc/turns.go`). Two handshakes with a peer run at once, and two more for writes. A waiting call takes any connection that comes free, and then makes none.
A turn lapses after four ticks, in case its dial began in a cut. Small calls, pings and clients take no turn.

| Option | Why not |
|---|---|
| A bound on the connections to a peer | Not built. A read of a home or a decoder makes reads of its own, and a streamed write waits for its task, so full pools could wait for each other. |
| A job's shared read waits 2 s, and falls back one piece at a time | A prototype ended the storm: 2.5 and 2.8 s against 6.0 to 13.7, on 33 nodes. It takes 2 s to leave a stalled holder. |
| Small reads share one HTTP/2 connection | A prototype took 4.6 s there. It saves the handshakes, but the requests still multiply. |

## Each change's gain

A cluster's first job, on 2^27 samples in 200 channels packed on one segment. There were 18 real nodes of a third of a core each, on a busy shared machine.
The first and last rows were run in turn. One result of every run was checked against the reference.

| Build | Seconds | Processor seconds | Connections | To one node | The second job's seconds |
|---|---|---|---|---|---|
| f4416be1 | 5.2, 5.8, 7.6, 7.8 | 15.9 to 20.5 | 1,985 to 3,185 | 945 to 1,664 | 2.6 to 2.8 |
| Turns alone | 3.3, 3.6, 3.6 | 10.4 to 12.4 | 332 to 356 | 118 to 139 | 2.6 to 2.9 |
| Shared requests alone | 2.5, 2.8, 2.9 | 8.7 to 9.7 | 68 to 125 | 21 to 47 | 2.6 to 2.9 |
| Both | 2.8, 2.9, 3.1, 3.2 | 9.1 to 11.6 | 123 to 174 | 30 to 53 | 2.6 to 3.2 |

Shared requests give the whole gain here, and both together were if anything a little slower. Turns are kept because they hold for every caller, such as reads of whole pieces and of tiles.
The second job, which never had a storm, may be slower by a few percent: that is within the noise.

With the holder paused 0.8 s into a third job, that took 4.4, 4.8 and 4.8 s, against 4.5, 4.6 and 5.1.
The medians of `bench --log2 27` were 0.89, 0.90 and 0.96 s, against 0.96, 1.02 and 1.02 for f4416be1, and 0.86, 0.96 and 1.12 just before this change.

On virtual time, one read of 64 slivers with two holders (`slivers_test.go`):

| Case | Before: seconds, requests | After |
|---|---|---|
| Both holders take 0.6 s | 1.4, 194 | 1.2, 9 |
| One has stalled | 0.4, 53 | 0.2, 5 |
| Their home takes 1 s | 1.2, 66 | 1.0, 2 |
| Their home has stalled | 10.2, 130 | 10.0, 5 |
| One sealed sliver, whose holder has stalled | 2.2 | 2.2 |
| A hung disk on each holder | 0.4 | **1.4** |

A hundred calls at once made 100 connections, and make at most 6 (`turns_test.go`).

## What we got wrong, and what is left

- The first draft dropped a copy for all the slivers of a request that failed. The fault may be one sliver's, and the rest could then have waited a minute for a hung copy. It also counted that minute for the whole read, and not from a sliver's first timeout.
- A request that is given up still costs its connection, so each timeout is one handshake later.
- Requests can still grow by a bounded factor: to one for each disk, or for each other holder where mirrors are scattered. A read has 16 in flight at most, where it could have 512.
- A round waits for its slowest request.
- None of this has been run on separate machines, or in a crowd.

## What a model tester found

**A far client started slowly.** Through a proxy with a round trip of 0.3 s, an ingest of 122 MiB by way of one node took 6.1 s, three times out of three, against 3.8 s for f4416be1.
Batches are posted, so they queued for two handshakes at a time. A client bounds its own calls, so it takes no turns, and the ingest takes 3.7 to 3.8 s.

**The storm had also been the only overlap of slow slivers.** A node answered a request's slivers strictly one by one, so a cold home or a slow disk took ten times as long as before.
Once a request has taken 50 ms, the node works on 16 of the rest at once, and sends them in order. That costs no request of the reader's, though a home may open as many connections to its holders, in turn.
A request therefore reserves room for the runs of all its slivers, as its reader does.

Seconds for one read of 64 slivers, on virtual time. These disks serve any number of calls at once, which flatters the first and last columns.

| Case | Before shared retries | With them | With the overlap |
|---|---|---|---|
| A cold home, whose holders take 20 ms | 0.24 | 0.67 | 0.12 |
| They take 100 ms | 0.32 | 3.2 | 0.31 |
| They take 400 ms | 1.2 | 11 to 17 | **1.8** |
| Every disk takes 50 ms a call | 0.66 | 6.0 | **0.85** |
| Every disk takes 300 ms a call | 4.7 | 43 | **10** |
| One disk hangs | 0.41 | 0.20 | 0.20 |
| One hangs, and another on the other holder fails | 0.40 | 1.2 | **1.2** |
| Sealed 4+2, with one or two hung disks | 2.2 to 2.4 | the same | the same |

The bold ones are still slower than they were. All gave the right samples.

On six real nodes, a fold of 200 channels packed on one segment gave the same bytes as f4416be1 in each of these cases. Each was run once, before the two fixes, on a busy machine.

| Case | f4416be1, s | With turns and shared retries |
|---|---|---|
| `--placement cache`, cold (two runs) | 1.6, 2.5 | 1.5, 1.9 |
| The holder is paused for 3 s | 3.1 | 3.2 |
| A home is paused for 6 s | 3.3 | 2.3 |
| The holder is paused, killed and restarted | 1.8 | 1.7 |

With both fixes they took 0.9, 2.9, 2.8 and 1.7 s, on four cores where the others had three, and the bytes were the same again.
Reading `turns.go` showed no way to lose a turn. Nodes that are far from each other were not tried, and still connect two at a time.
