# Reading, decoding and jobs on stripes

[Sealing](sealing.md) has how stripes are made and kept. This is how they are listed and read.

## A sealed piece is still a piece

Some forty places asked whether a piece's copies were readable, all gone or lost for good, and the collector knew only the files that a manifest lists.

| Question | Chosen | Dropped, on reasoning alone |
|---|---|---|
| Where is a stripe listed? | Once in each page that has a piece of it. Every piece points to the whole stripe, so any read can decode. | Only in its first piece, as first proposed. A read would then need a second page just when nodes are failing. |
| Who lists parity? | A walk of a manifest's files yields it after the stripe's first piece, as pieces of one copy. | A second list, which each walker would have had to learn. |
| What does a survey give? | The piece's own file, and then m **decodings**: the kth best of the other members, the next best, and so on. 9+3 then looks like four copies, and the old questions have the right answers. | One condition for each member, with new questions at each of those places. |
| What shows a wrong decoding? | Each member's sum, so a piece is always decoded whole. After a wrong result it does without each source in turn. | Only the range that is wanted. Nothing could check that, once no parity is left over. |

So a read of one sample from a lost node reads k whole pieces. Readers agree on one **decoder** for each piece, among its stripe's homes, which caches it.
A filler is never read, so a short stripe can outlast more than m losses.

Decoding takes a quarter of the repair's buffers, in two pools, since a piece waits for windows on other nodes. A node with too little memory for all the parity makes one file of it at a time.

## Jobs

All runs are on one 32-core machine, with 15 nodes of two cores in network namespaces, links of 700 Mbit/s and files in memory. The signal has 2^29 samples and a sweep of 2^24, in 9+3 with no spare. Every result was checked.
These are all the runs of the final read path, in seconds, from two clusters. The ailing cases were run once.

| | Two copies | Sealed |
|---|---|---|
| Voltages | 1.65, 1.74, 2.39, 2.72 | 3.26, 3.44, 3.49, 3.77 |
| The job that fills the caches | | 5.05, 6.25 |
| Those after it | | 2.08, 2.09, 2.11, 2.51 |
| A fold | 0.61, 0.65, 0.73, 0.74 | 0.65, 0.68, 0.69, 0.76 |
| Voltages, with a node dead | 2.54 | 6.26 |
| A fold, with a node dead; and the next | | 1.21; 0.76 |
| Voltages, just after six of 60 disks have slowed to 10 MB/s | 8.64 | 10.59 |
| A fold, likewise | 3.52 | 2.17 |

The aims were 1.3 times for voltages, 1.1 for a fold, and 1.5 times those with a node dead or disks slow. Only the fold meets its aim, and voltages once they are cached.
A second twin must fetch two bytes a sample, where the whole job on two copies sends about one. At the rates of our rented machines, the model gives 1.55 to 1.95 times.

### Decoding for speed made jobs slow

At first a read gave up on a sealed piece after five times the usual time, or 200 ms, and decoded it, for up to a tenth of a node's reads. Voltages then took 3.0 to 6.9 s.
The first guess was that the seal's strays had broken the stretches. But the model, which has no timeouts, lost only a third. On eight nodes at 150 Mbit/s, with nothing wrong, the metrics then showed 164 MiB decoded in two jobs.
Reads had been queued on busy links, and each that gave up added nine more. Giving the last copy 2 s changed nothing: 14.1 and 14.5 s against 13.9 and 13.3, at 100 Mbit/s.

A read now decodes only if its copies have sent nothing for a whole timeout, or the cluster has found their disk slow. That job went from 9.9 s to 3.7, with nothing decoded. The cost is that a disk which is only slow is waited for until it has been named.

### Each change alone

| Change | Gain | Verdict |
|---|---|---|
| All the homes decode a share of a piece, and not one link take in eight pieces | A first fold with a node dead: 2.25 and 2.78 s to 1.94. With two dead: 2.86 and 2.03 to 1.24. It sends a ninth more. | Kept, but not for rebuilds |
| Offer caches to twins on a sealed signal | Modelled on 75 nodes: 4.6 s, 8.7 to fill, and then 3.2 to 3.6, against 2.9 on two copies | Kept |
| Make those caches follow the signal's own runs | That fill: 8.7 s to 5.0. The real fills above still took half as long again as a job without caches. Why is not known. | Kept |
| Offer them only on all the holders | On nine nodes the planner chose eight, and filled in 7.4 s. All nine took 4.6. | Kept; later than the table above |
| Join no pieces for the edge's tasks, if some have strayed | Modelled: 5.9 s to 5.0. With no strays it would lose 7%. | Kept |
| Deal stretches as if nothing had strayed; and run first and second twins in turn, so that links are never idle | Modelled: together from nothing to 9%, and mostly under 6% | [Not taken](not-taken/dealing-sealed-runs.diff) |

The planner charges a decoding once, to the first stage that reads: each source's read and link, and the decoder's link. It does not know that the homes share that, so it overprices it. The ledger knows only which node is the decoder.

## The simulation

Its judge reads the disks' bytes, and decodes each sealed piece without every choice of m nodes, and without each rack. It showed that status was all clear while a stripe lacked files, with nothing to say when a rebuild had ended. Hence `weakened`.
The only failures in the first 2,800 cases were a scenario's: a job with two homes away lost a third node for good, and with it the catalog's majority. That job now runs with one away.
