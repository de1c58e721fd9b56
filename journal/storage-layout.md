# How rows are laid out, written and read

Unless said otherwise, figures are from one shared 32-core virtual machine with a load average of 25 to 90, ext4 on a
virtual disk. Runs alternated between the variants. Trust the ratios only.

## One file is one box

Ingest makes time ranges of all streams; the last stage of a transform makes strided columns. A file per row would be
thousands of tiny files per batch for a finely channelised recording. So a file holds a `signal.Box`, and rows exist only
in the counts and the checksum. The checksum is a sum over rows, so a move to `--distributed-by stream` can cut a file by
streams and still prove that nothing changed. Both ends of a read work out the byte runs from the two boxes, so a request
stays a few hundred bytes.

## Direct I/O or the page cache: the first answer was wrong

`BenchmarkWrite`, 128 files of 8 MiB, each synced with its directory. Three runs for the first three lines, two for the last.

| Variant | 1 writer, MB/s | 8 writers, MB/s | CPU s/GiB |
|---|---|---|---|
| page cache, 512 KiB writes | 1,370-1,530 | 3,880-4,390 | 0.60-0.73 |
| direct, 512 KiB, one at a time, file growing ("Try direct I/O for segment writes") | 980-1,130 | 2,230-2,420 | 0.60-0.79 |
| page cache, writeback started after each chunk ("Write through the page cache, starting writeback early") | 1,580-1,930 | 3,410-3,720 | 0.70-0.83 |
| direct, space reserved, 1 MiB, next chunk received meanwhile, directory synced meanwhile | 1,340-1,480 | 3,170-3,460 | 0.40-0.57 |

On the first two lines I chose the page cache. Then a profile on 16 separate two-core machines showed 48% of a node's
CPU during a job in `write`: there, fresh pages are very dear. `dd` on those machines gave 240-350 MB/s through the cache
with a sync, and 1.7-4.6 GB/s direct. Two things had misled me. This machine's pages were cheap, and my direct variant
was a poor one: it grew the file with each write and did nothing while the device worked.

With the last variant, 2^30 samples on those 16 machines went from 6.1-7.7 s to 4.6-4.8 s by blocks. By transposes they
went from 11.5 s to 8.8 s, and the last stage from 7.1-7.4 s to 5.3-5.5 s, though that build also changed how many
holders a task asks at once. Chunks of 2 and 4 MiB gained at most 16% for one writer here and were slower for eight on
tmpfs, so 1 MiB stays (on tmpfs it is now 256 KiB: see one-machine-speed.md).
Transfers under 128 KiB, and the checksums, still go through the cache, which avoids padding the
format. The price is that a popular input is read from the device by every job.

A file needs two syncs, its own and its directory's. The directory's now starts as soon as the name exists and is shared
between writers, so only one is waited for. There is no temporary name and no rename: a torn file is one that nothing
refers to, and is collected like any other.

## A stalled disk must not hold the caller's memory

A `write` or `pread` that hangs can't be interrupted, and a task's buffers are reused as soon as it returns. So local
transfers go through the segment's own chunk, and the caller lends its memory under a lock and can take it back. That
costs a copy that a remote transfer doesn't make. I did not measure it alone; all `memmove` together was 13% of a node's
CPU during an ingest, against 46% in system calls and 20% in AES (page-cache build).

## Changing copies instead of racing them

The usual hedge reads both copies into two buffers. Here a read that outlasts five times the typical time (200 ms at
least) is cancelled, and the other copy goes on from the same byte, with the patience doubled at each change. That adds
no traffic when the whole cluster is slow, and two copies rotten in different pages can still give a whole piece. A copy
that was about to finish loses its place in the queue. I did not build the racing version. Writes do race, because half
a file is no use: a stalled attempt is joined by another, and the first two nodes to finish win.

Two mistakes in ranking substitute segments were found by one test, on a busy machine. A scattered mirror could take the
only node left for a packed signal's primary, and a segment that was merely slow lost to one outside the user's list.

## Short ranges of a strided result

A contiguous range of a transposed result touches every piece. `BenchmarkReadRange`, 16 MiB ranges, 8 nodes in one
process on 4 cores, tmpfs, 1,024 pieces (16 KiB from each):

| Variant | MB/s |
|---|---|
| a request for each piece | 420, 430, 502 |
| up to 32 slivers of one node in a request | 729, 1,142, 1,271 |

With 64 pieces both gave 1,360-1,900 MB/s. A first comparison on 32 cores and the real disk showed no gain, but its
unchanged cases differed by a factor of two as well, so it measured the machine's other load.

## Scattered or paired mirrors

12 local nodes on tmpfs, two runs of each.

| | paired | scattered |
|---|---|---|
| 2^27 samples packed on 3 nodes, median of 5 jobs | 0.50 s, 0.39 s | 0.54 s, 0.27 s |
| 1 GiB on one segment: from killing its node to two copies again (about 6 s of it is waiting) | 21.3 s, 21.6 s | 7.1 s, 7.1 s |
| bytes written to spread it evenly afterwards | 1.8 GiB | 1.0 GiB |

Job times on one machine don't tell them apart, since no link is the limit. Rebuilding does: paired has one source, held
to its node's throttle. Scattered is the default.

## Other figures

- Publishing 1,200 pieces (coverage check, manifest on two nodes, one transaction) took a median of 9.8 ms on 8 nodes in
  one process, with a catalog of one member that doesn't sync. Real jobs of about 140 tasks committed in 5-6 ms on tmpfs.
- One client ingested 2 GiB into 6 local nodes at 1.3-1.7 GB/s, on the disk, with the page-cache build.
- A manifest is plain JSON. That is simple and has been quick enough, but every worker of a job fetches its input's from
  two nodes. At a thousand nodes and 2^33 samples this may want a binary form. It has not been measured there.

## Placement, reads and pages, as built

A batch is a range of time in all streams, at the recorded width. It has about 8 MiB: less for a source under 512 MiB (1 MiB for one of 8 to 64 MiB, and 256 KiB at the least),
and more from 64 GiB on, up to 64 MiB at 256 GiB or when there are thousands of streams.

Scattered second copies of a run go to the node of the next run, in an order that differs from signal to signal. Those of a pipe or a packed signal go in turn over the other nodes, or about 33 of them.
Repair moves a second copy that shares its first's rack, once another rack can take it.

A disk with less than three quarters of the median disk's free space takes fewer new copies, in proportion to what it has. They go to another of the node's disks
if one has room, and otherwise to other nodes. That does not apply to a segment that was asked for, or to a result's copies on the nodes that compute them.

A signal that has the default distribution, and keeps it, moves as few copies as will spread it evenly: a fifth of them from four nodes to five. Each old node gives
the ends of its part, so it still has one unbroken stretch of each lap. The versions that a signal was appended to share its files, and so move with it, each in
a transaction of its own. Later versions then take up the new files too, and their own rows stay where they are. An append that is still open does so soon after it closes.

At each disk, ingest and users' reads go before jobs, and jobs before repair, redistribution, sealing and scrubbing. A lower class
still gets at least one turn in nine. While a node serves a read or a batch, it also pauses the lower classes' transfers,
for at most 30 ms a request and half of the time in all.

A node that has served two users in the last 30 s limits how many steps of reads, checks and ingests each runs at once. The limit halves when a step takes over 25 ms,
plus 10 ms a megabyte, and otherwise grows. It always allows two parts of reads, one check, one beginning or closing of an ingest, and 32 batches. Further steps wait for that user's own, and none is refused.

A node has a sixteenth of its memory budget, within 64 to 256 MiB, for batches on their way in, and as much for samples on their way out. Once half of either is wanted, a transfer
that needs more than another half second moves to a nameless file on a segment's disk, so slow clients don't hold up others. Users get this memory in rotation.
Its checksums stay in memory, and a transfer that the disk spoils fails. Samples on their way out get only the room that results have. Without it they are dropped, and read again when the client is ready. A batch on its way in may use any room but the catalog's, and otherwise stays in memory.

**A manifest** is a tree of pages, each stored as such a file. A leaf lists up to 1,024 pieces, and an inner page lists 16 pages
with the totals of each. An inner page also sums up the rows of each group and the gaps under it, so `info` reads at most 15 pages of each level, unless a group has split. The top page, which has the top bit of its serial set, lists what has yet to fill a page, and repeats the
version's catalog record. A page is `CHPM` and the byte 2, and then the record, the children, the pieces and any summary, in varints. A piece has its
redundancy scheme (0 for two copies, 1 if it names a further home, and 2 if it is sealed), box, size, group, sum, copies and gaps. A sealed one has its role, its spare and its stripe, of which each page lists every file's site, name, size and checksum once. A result's pieces hold the gaps
that it inherited. A filterbank or profile keeps its weights in further streams, one for each channel, which are stored only where some weight is not 1.

**A join** has a top page that lists no piece. Its record names its members, and the catalog lists it under each.

**An open ingest** has no top page, so notes stand in for it until it closes. They are pages that its holding lists, with the top 24 bits of their serials set. One
lists the pieces of each batch that has gaps or is split by stream. Any other batch has bit 62 of its serial set, and its index in bits 32 to 61. A full note has the record, the pages so far and
those lists. One is written as the ingest begins or is resumed, as batches with notes go into a page, and if a note is lost in both copies.

**Every kept file is listed by a holding**, and so lies in a group. A load has one with no name, which becomes its version's. A job has one for its checkpoints.
A committed file that the catalog does not know is first **unclaimed**: it is renamed as a link whose owner is `ffffffffffffffff`, and `sorted-TIME` shows that a segment has been through
that since a restore. The janitor then links it into a holding of lost+found.

A result, or a recording in the trash, expires only when two nodes' clocks agree that it is due.
