# Longer reads for jobs of many channels

A stored piece is a short time in every stream. A task that takes a few channels through all of time so reads a sliver of every piece: 32 KB from each of 123, in the slowest jobs on [75 machines](where-the-time-goes.md).

The search for a cut did price each sliver, but spread that price over all of the job's cores. Slivers are served by the recording's holders, which may be two. It now counts 0.2 ms a sliver, and each byte read, over the holders alone.

| Samples; channels; holders; tasks asked for | Before | After |
|---|---|---|
| 2^26; 104; 4; 256 | 104 whole streams, 10 KB a sliver | 13 groups of them, 81 KB |
| 2^26; 280; 4; 128 | 15 KB | 58 KB |
| 2^30; 296; 4; 512 | 113 KB | 441 KB, cut by time |
| 2^33; 296; 75; 1,024 | 113 KB | 227 KB |
| 2^33; 4,096; 75; 1,024 | 33 KB | 131 KB |

Whole streams read each row once. A cut by time reads it 1.1 to 1.7 times, after the pass for the edge.

On 7 nodes with links of 1,600 Mbit/s, with 296 channels of 2^28 samples packed on two, voltages took 1.32 and 1.06 s in 74 tasks, against 1.28 and 1.18 in 296. A fold took 0.66 and 0.56 s in 38, against 0.52 and 0.56 in 149.
**So a lone job on fast disks gains nothing:** the holders' links bind it. The gain is a quarter of the tasks and of the reads, which is what a crowd and a disk's head pay for.

Fine channels were already cut by time first, and read their input channels 8 MB at a time.

## What is left

With the band's centre as the reference, each channel's rows come a channel's sweep after its neighbour's. A task reads one box, so wide groups read much that they don't use, and a long sweep keeps them narrow: 2^30 samples
with a sweep of 1% in each of 296 channels still read 28 KB. Reading a diagonal would mend that, and was not built.
