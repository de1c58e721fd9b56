# Keeping the edge series

Every join waits for the edge, and the edge for every `decimate`. On 75 machines with a tenth of the disks slow, that took 2.8 to 4.4 s of a job's 8.6, since two slow nodes held both copies of one run.

## The options

| Option | Verdict |
|---|---|
| Joining without the far parts of the edge | They add 4e-5 of a sample. |
| Storing the series with the recording | A new format, with its repair, moves and quota, for what can be made again. |
| Making it as a recording closes | The factor depends on the job's cut, so it would have to be kept at 0.8% of the recording. A node's spare memory holds an hour or two of that. Not built. |
| **Each node remembers what it has decimated** | About 1 MB for 2^33 samples, over all nodes. A first job gains nothing. |
| **Slow disks decimate before they serve any split** | That is for first jobs. |

A digest is named by its version, its files with their checksums and gaps, and the factor. Only a task that may read those rows can form the name, and no changed recording has it.
It lives in memory, under a checksum, until an hour after its last use. Views, blanks, levels and sections all wrap the task's `Env`, and a wrapper is no `flow.Memo`. So those jobs, and any such kind that is added, neither use digests nor leave them.

At first a decimate task was ordered as usual, and looked for its digest. But the driver often gave it to the other holder: one job of two then waited 2.7 s as before.
Now a node finishes those tasks as it joins, and reports them as it would to a new driver. They cost no orders either.

## Figures

Fifteen two-core machines with 256-bit kernels, as in [fewer bytes](fewer-bytes.md), in turn. Two that shared a run had disks of 100 MiB/s. The first round, in which the planner did not yet know that, is in brackets.

| Seconds | The job | Its `decimate` |
|---|---|---|
| Before | (7.8) 8.3 8.6 | (2.5) 3.4 3.5 |
| With fewer bytes | (8.3) 8.2 7.7 | (3.7) 3.7 3.2 |
| And decimating first | (8.1) 7.1 6.8 | (2.8) 1.7 1.9 |
| And the kept series | (5.7) 5.2 5.8 | 0 |
| No slow disk: without the kept series | 3.8 4.2 4.2 | 0.3 |
| With it | 3.6 4.0 4.2 | 0 |

So it gains a quiet job only about 2%. Having every node decimate before it sent rows, and not only those with slow disks, showed no gain: 3.6, 3.1 and 3.6 s beside hogs, against 3.5, 3.4 and 3.3.

## Costs and limits

Digests take a 64th of a node's budget at most, beyond that budget. A DM far from the last may have another factor, and decimates afresh. The planner still prices the pass.

## Later: made at ingest, and for every cut

Two things spoilt the digests. A first job had none, which on spinning disks is a whole read before the first write. And a digest belonged to one factor and one grouping of boxes, both of which follow the number of tasks. In a crowd, most jobs on a much-used recording still decimated.

A digest is now of one stored box, thinned by 8,192, which is 0.05% of its bytes. A job of any greater factor thins that further, with one more Kaiser window, and a job that would take a smaller one takes this if the pass would cost more.
The factor no longer depends on the recording's length, so **the node that receives a batch makes its digest while the rows are in memory.** The bits are those that a task would make. A digest lasts a week from its last use, and outlives a seal.

| Ingest of 1 GiB on 7 nodes, three times | Seconds | The nodes' processor seconds, with the reading back |
|---|---|---|
| Before | 1.95, 2.10, 1.89 | 8.9, 7.5, 7.2 |
| With digests | 2.03, 1.88, 1.96 | 8.8, 8.7, 8.6 |

The arithmetic is 0.4 s of that.

**They are still only in memory.** A node with a budget of 32 GiB remembers about a terabyte of recordings, and forgets them when it restarts. To keep them, we would append each to its piece's file as a trailer, so that repair, moves, seals and privacy need nothing new.
A batch has none if it has gaps, is not plain 8-bit or float samples, is under 32,768 samples long, as with over a hundred channels, or was sent to a node that does not store it.
