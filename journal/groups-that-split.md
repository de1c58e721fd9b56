# Groups that split

## The problem

A group had no bound on its size, and moved only whole. One that fitted on no disk had its *versions* rewritten by the janitor, and so did the largest
versions when whole groups could not even out a rebalance. A rewrite races with appends, the trash and readers, and can't touch an open ingest or a version with a
lost piece. That bred 25 bugs, and left three known issues: rows that kept one copy, an uneven rebalance beside a growing recording, and a move that seemed overtaken.

## The design

A group splits into ranges of its pieces' first names. Each range has a record, keyed by where it starts, and the first keeps the whole group's key.

- **The records always cover every name once,** since a range ends where the next begins and no end is stored. A split rewrites the old record, so the
  condition that already guards every change of a place also fails whoever still holds the unsplit group.
- **Nothing on a disk changes.** Labels name whole groups, and a segment sums up a range when it is first asked, and keeps that sum current.
- **When and how is pure:** `placement.Fit` for a repair or a drain, and `Usage.Carve` for a rebalance, which gives the old planner of single pieces slices of groups.
- The home that finds no room splits at once. The janitor used to wait until nothing else moved, and then 30 s more.

| Option | Verdict |
|---|---|
| Halve by a prefix of the names' hash, as first proposed | Not built. It scatters every run, and needs several splits to reach a size. Ranges cut at any piece in one commit, and an ingest's serial numbers hold its batches' order. |
| Relabel the files after a split | Not built. A node that had yet to relabel would say that it had no file of a part, and so let its move end. A restored catalog would not know the labels. |
| Fill the roomiest disk to the brim, and then the next | Kept only as the second try. It leaves full disks, which refuse ingest. The first try takes at most about half of each one's room. |
| Split only if all of the group then fits | Kept for drains and racks, whose rows are safe. A rebuild copies what fits: 12 of 16 pieces in its test, against none. |
| Wait for the caches' room before splitting | Built, and taken out. One node that did not answer held up every split, while rows had one copy. A needless split costs only a record. |
| Book the parts' room when their moves begin | Not built. Every waiting group would be cut to fit the same room, so the splitter books at once. |

Two checks had to learn of ranges, and each has a guard. A stray that is deleting its files refuses offers for any group that *overlaps* its own, and a worker
whose group has since split gets no place at all, where it would have got the first part's.

The scenarios `split` and `split-in-drain` passed 909 cases, which is every fault at one step of each kind.

## Following the table

Any move or start of a node had every node read all the places again. Each change now also stamps a key for its group's first segment, and a node reads the stamps and
then only those segments' records. A start reads none. With 90,000 records, hearing of one move took 563, 688 and 712 ms, and takes 4.5, 4.7 and 4.9 (`BenchmarkHearingOfAMove`, four busy cores).

A watch would have cost less still, but a commit would then wait for a stream that a paused member can stall. etcd's filter by revision saves the wire, and not the member's scan.

## What it costs

- `info` reads the leaves under any inner page that has a split group, since summaries count whole groups: up to 671 pages for the longest recording. That was not timed.
- Parts never join, so the table only grows. A split places at least a 64th of its group, which bounds what a trickle of room can add.
- A rebalance of 256 MiB from four local nodes to five moved the same bytes, to the same 3.9%. It took 5.4, 9.5 and 8.9 s, against 5.5, 6.2 and 8.0, alternately on a busy machine.
  A large part shows as moved only when it has all arrived.
- Copies that have been placed are not rearranged. If the only room left is on the node with a part's other copy, that part waits, as a small group would.

## What stayed

`surplus.go` was expected to shrink, and did not. A group that is sent elsewhere in mid-move still leaves half copies, and earlier releases left some.
`follow.go` serves `redistribute`. Its rebases are now marked in the record, so that they overtake no move.
