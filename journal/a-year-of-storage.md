# Storage for a year of data

An hour of 400 MHz is 5.8 TB, and a year is a million versions. Format 1 kept a version's pieces in one JSON manifest, rewrote it for each
repair, kept a catalog key for every append of every version, and walked all versions at each start. With true-size metadata, 0.2.0 ran two nodes
out of memory in `cluster status`. The design below was reasoned first and measured afterwards, and its alternatives were not built.

## What it gained

"Before" was measured on 0.2.0 with real processes. "After" is `BenchmarkHour` and `BenchmarkMillionVersions`: four stores in one process
with real sockets and a real catalog, disks in memory, real pages, and pieces that are only listed. The machine's load average was over 100,
and each figure is a mean of 3 or 20 runs, so trust only the orders of magnitude.

| An hour | Before, 690,000 pieces | After: 858 | 8,583 | 85,830 (64 MiB batches) | 686,645 (8 MiB) |
|---|---|---|---|---|---|
| Find 50 ms in it, on a new store | a 170 MB manifest | 11 ms | 16 ms | 15 ms | 68 ms |
| The same while it is open | 7 s | 23 ms | 70 ms | 29 ms | 109 ms |
| `list` beside the open ingest | 7 s | 8 ms | 66 ms | 8 ms | 15 ms |
| Close it | 28 s, and six elections | 14 ms | 191 ms | 84 ms | 570 ms |
| `info` | 143 MB of heap kept | 2 ms | 45 ms | 43 ms | 383 ms; the cache keeps at most 64 MiB |
| Health with six hours and a node down | out of memory | 36 ms | 1.3 s | 1.6 s | 1.1 s |

| Versions in the catalog | 10,000 | 100,000 | 1,000,000 |
|---|---|---|---|
| A start's audit, at a tick of 20 ms (before: 107 s at 100,000) | 84 ms | 119 ms | 50 ms |
| `info` | 0.9 ms | 1.3 ms | 1.2 ms |
| The first 1,000 of `list` | 20 ms | 69 ms | 16 ms |

Those versions share one version's files, so the audit's figure shows that it reads no version, and not what 2,400 groups a node cost.

## On real processes

`bench/year` gave [the table below](#the-commands-at-three-sizes). Its first form timed each size alone, and a load average of 60 to 150 drowned the differences, so it now
alternates with an empty cluster. A million versions on three members did not fit in the 12 GB of disk allowed. At 845,000, without the long recordings, eight commands took 0.7 to 1.5
times an empty cluster's time, and a member held 1.7 GB just after the filling. The benchmarks in one process had missed all of these:

| Found | Cause | Now |
|---|---|---|
| A restart of all nodes walked all versions, for minutes | A segment counts no files until its index is read, so each node said that it had an empty disk | Emptiness is judged once the index is ready |
| Labelling ran at 330 files a second | Every use of the index cloned a map that had once held 20,000 changes | About 2,500 a second |
| One node of five took 70% of a rebuild | Every node began its choice of first copies at segment 0 | Each begins at random; 40%, with only ten groups to deal out |
| `SELECT * FROM signals LIMIT 1` took 640 ms, against 98 | It parsed ten versions each of 1,000 names | Pages start at 16 names, and earlier versions are not parsed: 1.1 times empty |

`list --trash` also read every version's record, and has an index now. Starting the whole cluster copies the catalog, and still takes time in proportion to it.

## Pages that are never rewritten

The first sketch was a B-tree in which an append or a fold copies one path. Each copy leaves dead pages under an owner that is still live, which
the collector would have to find again. Instead, 16 pages of one level become one page of the next, as digits carry. The pages that have not
yet carried, at most 15 a level, lie in the top page, or in an open ingest's holding. No page is ever superseded, and a result of up to 4,096
pieces is still one write. Folded and short leaves are not merged, so a tree is a little deeper than it need be.

## Repair without manifests

| Option | Why not |
|---|---|
| A catalog record for each leaf, rewritten by repair | Scattered pieces put every node in nearly every leaf, so a lost disk is a commit for about every version |
| The group in the file's name | A write that fails over, and twins, learn their pair only after they have a name |
| A generation for each segment | One commit seals all its groups, but moving a single group, to even out a cluster, would split them all |
| **A label on each committed file, and a generation for each pair** | Chosen. The record that begins a move also seals the group |

Each node reads an owner's own pages once, when the owner ends, and labels its files. From then on it compares each share with its group's place at
every tick, so there is no list of work to lose. Every segment with files of a group drives its move, and the first to finish commits.
That one may lack files, so safety does not rest on it: an old copy is deleted only after both homes say that they have it, and a failed read looks in the former
homes too.

At first a repair did not know a version's `--on-segments`, since a group mixed the pieces of all signals. The list in the group's name would be in every row of every index,
and a catalog record for each list would never be collected. So pieces that are confined count their generations from a hash of their list, which gives them groups of their own
with no change of format, and the repair finds the list in the holding of any of the group's files.

No node knows of a group whose homes have both gone. So one walk of all versions stays, for when two nodes lose disks together, and once a week.

A drain of 270 MB among 8 nodes ran at 156 MB/s on the one shared disk, and at 1,244 MB/s in memory on 8 cores. Format 1 allowed 64 MiB/s a node.

## Summaries

`info` read every page of its version, for the rows on each segment and the count of gaps, and so did closing an ingest. Only the last option was built.

| Option | Why not |
|---|---|
| Totals by segment in each child | Groups move, and after a year every version has some that did |
| A cache of each page's totals | The first `info` on each node still reads everything |
| Totals by group in the top page | Each append would rewrite them, and each job's nodes fetch them: an hour on 300 disks has tens of thousands of groups |
| **Totals by group in inner pages only** | Chosen. Each is written once, by reading its 16 children, and `info` reads at most 15 pages a level |

Gaps that run on into a neighbouring page are kept whole in the summary, and the rest are only counted. They may be joined in time early, but not across streams:
that depends on what the next page holds. A child that is out of reach leaves its parent without a summary, so that it can't stop an ingest.

## What results repeat

A job with 1,024 DMs commits 1,024 records, and each held its polyco, so a polyco of 3 kB filled the transaction. Leaving it only in the top page would make
`list` need the segments, or show less. So the catalog keeps the repeated parts once, under a holding with no files that is the parent of the results' own. It goes with the last
of them, by the rule that appends already needed. Readers see whole records, for one more read, and jobs that repeat under 64 KiB don't use it.

## What went wrong

**A torn file destroyed both good copies.** A stalled write is joined by another of the same name, and a crash can leave the loser empty. Its name is
in the manifest, so it was labelled, and offered to the homes at its own size. They found that their files had another size, and replaced them with nothing.
The power-cut test met it only on a loaded machine, where writes stall. A label now has the manifest's size, and `TestATornFileIsNeverTakenForTheRightOne` fails without that.

**Deleting the old names at once would have voided every backup.** The first plan converted a version of format 1 as a move, whose old files go. A catalog
restored from the day before would then have listed nothing readable. Keeping the files under their old owners instead fails in another way: two versions can
pair one file differently, and a file has one group. So the conversion links, and the old names stay for a week.

**I expected to need the writer's term in each file's name,** to tell a released ingest's failed batches from its new ones. A term in the holding is enough: a batch
is written again if that has changed.

## Left out

- **The census** still walks all versions, in the background, once a week and after a double loss. Nothing else can know of a group that has lost both homes.
- **Runs of batches on one pair.** A model gave 4.3 s against 5.3 for 2^33 samples at DM 71, but 9.1 against 8.5 at DM 500. Runs of four would also put the 32 batches that a client
  has in flight on a quarter as many links. So runs are used only on up to 16 nodes, where those batches still reach every node: see [fine channels](fine-channels-by-subbands.md).
- **64 MiB batches start at 256 GiB,** so that a recording has at least 4,096 to deal out. A pipe's length is unknown, and its batches stay at 8 MiB.

## The commands at three sizes

`go run ./bench/year bin/chirpdb DIR sizes` fills three real nodes with true-size metadata, and runs 37 commands there in turn with an almost empty cluster. Manifests' pages,
catalog records and the segments' small files are real; the long recordings' pieces are only listed. The machine was busy, and each ratio is of medians of up to 7 runs.
The times of starts leave out the checks of each index and of the catalog's database. With those, recovering a million records took 1.7 times as long, in one run.

| Versions | 10,000 | 100,000 | 320,000 |
|---|---|---|---|
| Ended jobs | 10,000 | 100,000 | 1,000,000 |
| Files on each segment | 2,070 | 20,700 | 207,000 |
| Pieces in the longest recording, and in an open ingest | 6,866 | 68,660 | 686,600 |
| The commands not below, against 30 to 200 ms when empty | 0.8 to 1.5 times | 0.6 to 1.7 | 0.8 to 1.8 |
| `jobs --user`, for a user with none | 1.3 times | 1.1 | 2.3 |
| Planning a job on a whole recording, of up to an hour | 0.10 s | 0.30 s | 0.14 s |
| `cluster status` with a node down, which lists 500 versions | 0.7 s | 0.8 s | 0.3 s |
| Starting one node | 0.5 s | 2.6 s | 3.3 s |
| Starting all nodes, which copies the catalog | 2.8 s | 7.5 s | 16 s |
| The most memory of a node, whose budget is 256 MiB | 118 MiB | 405 MiB | 228 MiB |
| Of its member of the catalog: its own, and the most with mapped files | 43 and 124 MiB | 123 and 583 | 336 and 1,436 |
