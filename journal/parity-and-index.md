# A segment's parity, index and reserves

## Parity

At one bad bit in 1e15, rebuilding 14 TB disks loses a piece in about half of all years (worked out), because a rebuild reads last copies.

| Option, each 1.6% | Survives | Passes over a page |
|---|---|---|
| One XOR page for 64 | one page in 1 MiB, so not damage that crosses a page's edge | 1 |
| **Two Reed-Solomon pages for 128** | any two pages in 2 MiB | 2, one of them XOR |
| One stripe for a whole 64 MiB file | any 1 MiB | 64 |

Only the second was built; [its cost](stored-bytes.md) is under 1 ns for 8 bytes. Version 2 is version 1 with a trailer appended, so reads are the same for both,
and adding parity moves no sample. The length is set first, in one step, so a crash leaves a file whose trailer is merely damaged. A sector of zeros parts the two
sets of checksums, since in a small file one sector would otherwise hold everything. Parity has no checksums: a restored page must match its own.

A test of two copies damaged in different places found an older flaw. A read dropped a copy for good when it failed at its first byte, though the other then got past that page.

## The index

A mount of 1.7 million files took 11 s, a read-only disk was mounted again at every tick, and labels for that many files would take over 150 MB a segment (worked out).

| Option | Why not |
|---|---|
| New files in `incoming/`, the only directory listed | Files deleted behind the node's back still need a listing, and the index must be synced before each move. |
| bbolt | It maps its file, so a bad sector would end the node. |
| A log of our own | Another format, with its own compaction. |
| **SQLite, unsynced, compared with the directory after each mount** | Chosen. The others were not built. |

Reads and writes never touch it. Repair and collection wait for the comparison, so they never act on a partial list. `BenchmarkLargeSegment`, once, on
two cores of a heavily loaded machine, with a warm cache, ext4 and tiny files that are hard links:

| Files | 17,000 | 170,000 | 1,700,000 |
|---|---|---|---|
| Serving after (it waits up to 0.2 s for the index) | 0.05 s | 0.20 s | 0.21 s |
| Index ready after a further | 0 | 0.47 s | 3.3 s |
| One owner's files | 0.13 ms | 0.20 ms | 0.15 ms |
| A group's files, up to 1,000 | 0.4 ms | 2.9 ms | 5.9 ms |
| Making a lost index again | 0.35 s | 6.4 s | 195 s |

A cold spinning disk will take far longer to compare, and was not tried. A wrong guess: SQLite's `nolock` option silently turns off its write-ahead log, so every
commit was synced. A test that looked for the log found that.

## Reserves

The shares kept for ingest (5%) and for the catalog's member (10%, to 16 GiB) are of what the segment holds plus what is free. Shares of the whole disk would refuse
all jobs on a laptop with 20 GB free. The member's segment takes results last only among idle segments: strictly last, a node with two disks would write at half speed.

The 5% alone let results cut off any recording that was larger than that. So the janitor adds up what the open ingests have announced and not yet saved, and each
segment keeps its share of that from results too. It is one key, rounded to three bits and left at zero under 64 MiB a segment, because every node hears of each change.
It lapses a minute after an ingest's last batch and never takes over half of a segment, or one stalled or hopeless ingest would stop everyone's jobs.

A disk under a quota claims room and refuses writes. Each probe used to clear its mark before the cluster heard of it, and a repair that had chosen
it never chose again, in four of eight batches of four runs of a test. It now stays full until it takes a trial write.

Users' quotas are summed from one entry for each commit and drop, which the janitor adds up. One counter would make all of a user's jobs race at commit, quota or none.

## Slow clients

A transfer held its share of a node's buffers until its client had finished. Budgets for each user would not bound memory, and small parts would slow quick
clients. So a slow transfer's bytes move to a nameless file once half the budget is wanted. A read of 2 MB from a node with 24 stalled readers, on three local nodes:

| Median | Quiet | Beside them |
|---|---|---|
| 0.2.0 | 11 to 14 ms | no answer in 8 s |
| Now | 12 to 13 ms | 12.5 ms |

`bench/year` later measured all four kinds on three real nodes, through throttled connections, at a load average of about 110. Each figure is the median beside
the slow clients over the median without, from three alternating rounds. Quiet, they were about 300 ms, 140 ms and 12 ms.

| Beside | Ingest 128 MiB | Read 128 MiB | Read 2 MiB |
|---|---|---|---|
| An uploader at 5 MB/s | 1.00 | 1.10 | 1.04 |
| 17 readers at 1 MB/s | 0.88 | 1.07 | 1.27 |
| 4 stalled uploaders | 0.97 | 0.87 | 0.80 |
| 17 stalled readers | 1.03 | 0.81 | 1.11 |

Afterwards the largest node held 614 MiB, since both of its sets of buffers had been full, at 256 MiB each whatever its budget.
They now take a quarter of the budget each, within 64 to 256 MiB. With a budget of 256 MiB, one run of each gave a peak of 730 MiB before and 286 MiB after, and the ratios above were then 0.65 to 1.14.
That left a node of 1 GiB or more with the old sizes on top of its budget, until they were [taken out of it](reading-cluster.md).
