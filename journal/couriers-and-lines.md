# Fewer requests, and fewer connections

All figures are from 58 to 75 two-core virtual machines, with 2^30 samples. Variants were switched while the nodes ran, three to six jobs each.

## One request for several tasks

With 512 tasks on 58 nodes, every task asked every node: 30,000 requests a stage, of 72 to 220 KB. Fitting the three stages' times
to bytes and requests gave 6.8 ns a byte and 0.5 ms of a node's time a request, or about 1 s of a 4.8 s job. A cut into 1,024 tasks was slower still (5.7 and 6.2 s).

| Option | For | Against |
|---|---|---|
| Fewer, larger tasks | no new code | coarse tails and recovery |
| Hand tasks out in batches that fetch together | exact merging | a batch moves in lockstep, and the scheduler must know of it |
| A queue of requests on each node, in which those to one holder merge while they wait (kept) | merges only when there is a backlog | a cancelled task must not end a shared request |

Only the last was built. Requests merge only if they name the same tasks' tiles, so that one failure is true of all of them.

| Variant | Seconds |
|---|---|
| A request for each task and holder, 512 tasks | 4.8, 5.0, 4.9, 4.8 |
| Merged up to 1 MiB, 16 open at once (kept) | 4.3, 4.9, 3.9 |
| 8 open | 4.9, 5.2, 4.6 |
| 4 open | 4.5, 4.6, 4.6 |
| 8 open, up to 4 MiB | 4.1, 4.5, 4.7 |
| 8 open, 1,024 tasks | 4.9, 5.1, 5.1 |
| 8 open, 256 tasks | 4.6, 4.6, 4.4 |

The gain looked small, because merging had uncovered the next problem.

## One connection for small calls

Now a first stage of 0.06 s often took 0.3, on all nodes at once, and blocks took either 1.0 s or 1.5 to 1.95.
The first guess was the disks: a trace showed slow reads, and discards of the last job's files. Keeping the results and spacing the jobs changed nothing.
Listing each job's driver did: a node that drove twice was quick the second time (1.52 then 1.05, and 1.54 then 1.14).

An order is a call that stays open, so a driver needs six connections to each worker. The many tile requests had kept eight
open to every peer, and the orders had borrowed them. With those merged, a new driver shook hands some 370 times.

| Option | Why not |
|---|---|
| Always the same few drivers | The node that takes a submission has the manifest and the client; and a pause would leave them cold again |
| Resume TLS sessions | It saves signatures, not packets or the key exchange |
| HTTP/2 for small calls only (kept) | A dead connection holds up all calls to that peer until it is hung up |

Transposes took 3.5 to 4.0 s with it and 4.1 to 4.6 without. The labels of that run slipped by a job or two, and were put right by the
first stage's time, so it is weak evidence. The next clean run gave 2.9 to 3.1 s. A cold driver now pays one handshake a node while it plans, which then takes 0.06 to 0.16 s, not 0.03.

A reading found three bugs in the first version, one of which left a line dead for good ([design-review](design-review.md)).

## Hanging up took five seconds

In about one trial in thirty, a worker paused late in a job cost 8 s and not 2. Our last flush of batched records runs outside
`tls.Conn.Write`. When it was stuck on the silent node's full socket, `Close` saw no write under way, tried to send its closing alert, and waited out a
deadline of 5 s. A write that had given up on that node waited for this. A node now closes its own connections without the alert; the test took 5.2 s before, and 0.2 s after.
