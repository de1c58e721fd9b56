# Deleting files without racing anyone

This describes format 1. [Storage for a year](a-year-of-storage.md) says what replaced it, and why.

Files are written before the transaction that makes them count, by nodes that may pause for any time. A collector that
deletes "what the catalog doesn't list" therefore deletes commits in flight. A grace period only makes that rare, and
listing a million versions on every node is too dear anyway.

## Make garbage permanent

The design aims at one property: once a file is garbage, it stays garbage. Then a slow or stale collector is harmless.

1. A file's name holds its **owner**: the job, ingest writer or move that wrote it. The owner's live key is committed
   before its first file, is a condition of every transaction that publishes one, and is never made again.
2. **A name is never reused.** My first sketch let a repair copy a file under its old name. But a segment may still hold
   that name as garbage from before a move, and its collector could then delete the new copy. So a repair is an owner
   like any other, and each copy in a manifest has its own name.
3. A version has a **use key** under each of its owners. A node goes from a file to the few versions that might need it,
   and never scans.

A node lists an owner's files, sees that the owner is dead, reads the versions that use it, and deletes the rest.

One hole was left: an append takes over its base's files with no help from their owner. The collector could list the
uses (only the base), and read the base after it had been appended to and moved. So it lists the uses again at the end,
and starts over if any is new. Mending, which borrows files from the version before, rests on the same rule.

## Readers

A drop only marks a version. The janitor purges it when it has no pins, and no new pin can be taken once it is marked.
A job's hold is a pin that outlives its node.

Pins name a version, not a placement. The old files of a move go at once, and a reader that finds a file missing reads
the record again. Pinning placements would keep two sets of files for as long as the longest job.

A pin for each request would make every range that a client reads a catalog write. Instead a node's readers share one
key for each version, which lingers for a tick. I considered pins held only in memory, with the janitor asking every
node, and left that: one node out of reach would hold up every drop.

## Staying idle

A node looks at an owner when it has written a file for it, when a sweep notice names it, once after a start (64 owners
a second), and when the scrubber passes. With none of these it makes no catalog call.

After each job, every node that wrote for it would have fetched the result's manifest, all from the same two nodes, only
to find nothing to delete. So a use key carries 16 bits for each node: the number of files that it should have. A node
with just that many skips the manifest. The saving was reasoned, not measured.

At first those bits were a sum over the files' names, and I thought a false match harmless, as it only keeps a spare file. But it keeps it
until the version is dropped, and the digests of two spare files cancel once in 2^15. In 4,540 runs of single tests, `TestLostNodeIsRebuilt`
once ended with 42 files where 40 were needed. It did not recur in 6,372 more, so that this was the cause is likely, not shown.
`TestSpareFilesGoWhateverTheirNames` makes such a pair on purpose, and failed.

| Option | Why not |
|---|---|
| A 32-bit sum | Doubles the largest part of the catalog at 1,000 nodes, and is still a matter of chance. |
| Half a count and half a sum | Too few bits for either. |
| Have the scrubber check exactly | A manifest fetched by every node, for every version, on every pass. |
| **A count, and one bit for files that appends share** | Chosen, and the only one built. Spare files can't cancel. |

A lost file can hide one spare file, until its repair changes the count.

An open ingest can stay open for ever, and its failed batches' files with it. So its writer is released after ten idle
minutes, and the next batch registers a new one.

With a million versions (`BenchmarkMillionVersions`: one catalog member that doesn't sync, a shared and busy machine):

| | |
|---|---|
| info by name | 1.0 ms |
| list by name | 0.5 ms |
| first page of 1,000 | 182 ms |
| the janitor's idle round | 1.1 ms |
| health, with every node up | 0.8 ms |

## How it is tested

`TestPowerCutAtEveryStep` clones all disks, without unsynced writes, and the catalog at about 100 points of an ingest, a
commit, a move and a collection. From each it checks that what was acknowledged is there, that the disks hold exactly
the needed files after collection, and that the ingest resumes. With the file's sync taken out it failed at the first
acknowledgement, and likewise with the directory's.

`TestChurn` sets appends, drops, moves, reads, audits and writer releases against each other. In 320 runs it found no
lost file, and one failure: an append gave up after losing a hundred races in six seconds. A change now keeps trying for
at least a minute.
