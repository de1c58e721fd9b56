# Testing hedges, frames and relays

A model tester who wrote none of [hedging](hedging.md), [the frames](what-is-not-arithmetic.md) or [the relays' changes](a-thousand-nodes.md) tried to break them. No record showed a loss or a wrong answer.

## Found and fixed

| What went wrong | How it was found | Fix |
|---|---|---|
| A long request that was refused early, as by a full disk, was sent for ever on a slow link, and each time closed the caller's line. A pipe's reply waits for the whole request, and the call was meanwhile in nobody's hand. | By reading. In its test, 1 MiB at 100 KB/s was sent 30 times in a minute. | The pipe keeps the call in hand. |
| A relay that ran through a restore with loss gave a starting node its registry and its groups' places, from the history that had been undone. Nothing later would replace the place of a group that had moved only in that history. | By reading, and then among 40 simulated nodes, where the node was given six such prefixes. No harm to rows was staged. | Changes from before the restore's incarnation are refused. |
| Bug 160 had returned: a rebuild beside a slow receiver took 9 to 14 s, against 0.4.0's 2. Seals, which need no command, filled that node's link, and the rows whose last copy it had crawled out. With all seals done first it took 4 s. | Its script | A seal gives up stripes whose home is found slow, and is dealt among sound sites if those are enough. Then it took 6 or 7 s. |
| A copy of a node kept one witness for ever, even one that could not see the node itself. | By reading | The witness changes every minute. |
| With releases mixed, the logs named the cause, but `cluster status` said only that a node was down. | Upgrading one, three and four of five nodes | Status names the nodes of each release. |

## Records

The faults `blink` and `hung-disk` on real processes, and `blink` and `twin` in simulation, are new. A blink lasts long enough for hedges and too briefly for a verdict, so each loser goes on beside its winner.
Every promise was kept in each of these, including the collection of all files afterwards.

| Run | Faults | Checked |
|---|---|---|
| 6 nodes on 3 cores, 265 s | 80 s of blinks, and two each of a pause, a hung disk, and a one-way cut in each direction | 820 batches, 313 jobs, 445 drops, 1,557 reads |
| 8 nodes, with seals, 200 s | 96 s of blinks, a wipe and a blackout | 855 batches, 224 jobs, 363 drops, 1,355 reads |
| 6 nodes in network namespaces, 150 s, through Go, Python and SQL | 73 pauses and 44 cuts of 0.2 to 0.9 s | 576 batches and 72 jobs in Go; 183 ingests and 304 jobs in Python and SQL. Open files stayed under 270 a node. |
| 6 nodes, with the pool of nodes that jobs share | 24 s of blinks, and a hung disk | 205 batches, 77 jobs, 110 drops, 310 reads |
| Simulation | a blink at a call, or a change made by two nodes at once | about 890 cases, and 68 with the pool |

Those cores were overloaded, so the records say nothing of the promised waits.

## What held

- Users' and withdrawn nodes' certificates are refused on pipes and trunks, open or resumed.
- 4,800 calls of all sizes, among resets, cancellations, early closes and handlers that break off, each got their own reply or an error. No goroutine was left, and the race detector found nothing.
- With every sync suddenly taking 0.5 to 4 s, 70 to 72 of about 1,080 writes were hedged on the budget, which allows 97. No batch failed, and about as many files were made as in 0.4.0.
- 0.4.0's command works against these nodes, and so do 123 of its Python package's tests.
- Among 40 simulated nodes: both of a node's relays dead or silent, a power cut, both kinds of restore, and adding, removing and replacing a node.

## Left

- If both of a node's relays answer but can't reach the catalog, a power cut keeps that node out for over 40 s: it waits 20 calls' timeouts for its turn.
- A pipe's refusal waits for the whole request, where net/http's did not. So a full disk is sent a copy that it won't keep.
- A node that clients can reach, and other nodes can't, answers pings. So a client's beginning of an ingest there is not hedged, and took up to 14 s.
- Not tried: slow disks or a wrong clock among over 38 nodes.
