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
