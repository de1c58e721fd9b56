# Slots, margins and third copies

## The problem

A group was a pair, in 134 lines of 50 files, and each of status, maintenance and removal had its own test of whether both were out. Stripes need k+m homes.
And two lost nodes could take a whole recording of which they had no sample, since they had its manifest: a script on 12 nodes showed that.

## Slots

`placement.Slots` is a list of sites that can be a map's key. Two pure functions decide, in `placement/decide.go`: `Margin`, and `Next` for a share's step.
The margin's property test tries all 512 sets of lost nodes. Nothing stored changed, and the storage tests passed with only their types changed.

| A list as | Verdict |
|---|---|
| A slice | A group is a key, and its name includes its first homes. |
| An array of 16 with a count | Over 250 bytes in every key, for two sites. |
| **A string, of 8 bytes a site** | One small allocation to name a piece's group. |

Repairs used to be dealt to workers for good at each tick, so an urgent group waited behind all that had been dealt. They now share one queue, sorted by margin at every tick.

## Third copies

The writer **names** a further home in the manifest, and writes nothing there. A hash of the first two homes picks it, so there are no more groups than before.
The collector's label says which files need one, and the homes offer those. Only this was built. The others were dropped on the reasoning given.

| Option | Why not |
|---|---|
| Write three before acknowledging | Every commit would wait for a third disk, and need a third node. |
| Widen a group by a move after each commit, as first proposed | A group with a record takes no new pieces. So every version would cost a record, a generation and two epochs, and each epoch makes the commits in flight look at their copies again. |
| Widen once, and leave the group open | Still a record for each pair of disks, some 500,000 on 1,000 nodes, and every node follows that table. |
| For old data, rewrite each version | Rewriting bred 25 bugs before groups could split. Backups from before would name pages that had gone. |
| For old data, relabel the pages into groups of their own | A node that had yet to relabel would let a move end without them. |
| For old data, widen whole groups | Nearly every old group has some page, so results would be tripled too. |

So an old group gains a further home by one record, and only its files with a **need** go there. An old label has none, and each node works it out from the manifests.
Digests leave the need out, or the homes would seem to differ until both had.

**A further copy counts only when it has just been seen.** It lags the commit, so the invariant of the doubts can't cover it. That left audits, the census and the end of a move as they were.
It also lets a disk delete third copies of rows with no commit, once both homes have shown theirs.

## What was not obvious

- Comparing a whole share at each new page would cost as much as the group is large. The collector hands on just the files that it has labelled.
- Pages have a filler of their own. With one for both, a new manifest would wait for hours behind old rows.
- Treating a further home as a stray, in the test for maintenance, would refuse to stop a whole rack. It now matters only if every home is out. So the questions had to add up, since one home may be down and the other failed.
- A further home that is promoted has its files under the first slot's names. Deleting such doubles also closed a known issue, of a copy that a stalled write left.
- The scenarios that split a group stopped splitting: the further home had every file, and was promoted. They now fill the disks first.
- A `MarshalJSON` that added the margin to the health was promoted into the reply that embeds it, and dropped its nodes.
- The script for the lost manifest killed every holder, which is now three nodes. It has to kill the two that were written first.
- `remake` first cut every request to one DM, which only 0.2.0's need, and so narrowed a search. Nor did it compare its input's checksum. A model tester found both.

## What the first version left out

**Room.** Only a full disk gave room back, and a job that admission refused never filled one. So a job that 0.3.0 ran was refused for good. Each segment now knows what it could give back,
and the load reports and the alert on full disks count that as free.

| Option | Verdict |
|---|---|
| Give all room back when admission refuses | One job that is far too large would cost every third copy. |
| Take it off the room that is kept from results | Built first. Of the nodes on one machine only the roomiest counts, so the others' third copies did not. It is now reported apart. |
| Also count it in the choice among disks, and in a rebalance's bookings | Those only prefer, and should prefer a disk where no third copy has to go. |

On four nodes with one disk of 1,200 MiB, a job whose result needed the room took 5.1 s, against 0.6 s on 0.3.0, as it is held up until the next tick. A transform with 3,700 MiB took 6.9 s against 6.0. Each is one run on a busy machine.

The giving back left the filler, where it waited behind copying and rested for 15 ticks after each try. One failed try had also let a writer's refusal stand, even if the repairer was handing over the same share.
That was a wrong guess at why a test failed under the race detector, for it failed again, once in 15 runs. So was the next, that copies no longer counted once their group had named another further home. Both faults were real. A trace showed the cause: a copy that had just given way was reported missing, and mended.

**Readers.** Moves, repeated ingests, `accept-loss` and the rescue from a failed disk surveyed only the homes. None deleted rows that a third copy had, but two advised giving them up.
They now use `SurveyCopies`, or in the rescue its sites. A load still looks only at the homes of what it has saved, and has its dump to fall back on.

**The tally.** It was wrong in three ways.

- With a home down, a further copy counted as the third. So the alert fired only if the paused node happened to be a further home.
- A file that one home takes from the other is labelled by the offer, and not by the collector. It was wanted, and never counted as copied until the hourly review.
  An upgrade's test hung on that once in 240 runs, with every file in place and 36 bytes short. The first guess, that a check's false reports of damage were to blame, was wrong, though those were real too.
- Nothing was counted again while a group awaited a repair, so a further home that came back empty still gave its margin.

## Costs and limits

Before and after, alternately, three runs each, on six nodes that share one quiet 32-core machine and its disk:

| | Before | After |
|---|---|---|
| The median commit of 60 small jobs, ms | 7.0, 8.1, 8.0 | 7.7, 8.4, 7.7 |
| Twelve ingests of 256 MiB by stream, one after another, s | 5.2, 5.8, 5.7 | 6.2, 6.1, 5.8 |

No batch waits for a third copy, yet those ingests took 7% longer. Presumably the copies of the earlier ones share the disk with them. Separate disks were not measured.

- Each commit's page costs two reads of the catalog, and some calls between nodes, afterwards. Each node reads its old manifests once after the upgrade.
- A rebalance treats a further home as a last slot. On four nodes, where three have each piece, it may then move a piece of a scan that it would have left.
- Third copies of one group go to one disk, and don't split. A disk may take two files past its quarter.
- `survives` looks for up to 16,384 pieces by name. Beyond that it goes by groups, and leaves out the third copies of those from before this change.
- `survives` is about files. On three nodes it may be 2, though the catalog then needs a restore.
- Lost+found keeps two copies of what it adopts, manifests too.

## What stripes need

- `Group.K` is in names, `Margin`, `Next`, moves, bookings and the rebalancer. `FirstGroup` and the manifest have yet to carry it, and a summary codes two first homes.
- `label.nameIn` must give each member's name and size, `stillHeld` offers a file's siblings as its sources, and `compare` expects equal digests. `Keeper.restore` is where to decode.
- `Piece.Margin` takes k as 1. `doubts.blind` and the census go by `replica.LeastMargin`, which holds while results have two copies.
- `Slots.admits` and `PartRacks` want the first two homes in different racks, and not at most m in one. `surplus.go` and `Retrace` take any slot's file for any other's.
- A sealed version's pages need m+1 copies. Manifests, places and the filler take any number of further homes, but `Appoint` takes that number from a constant.

**Giving back after a restore.** Once the giving back also took shares that were to be handed over, it could do so before the repairer had retraced their groups. Second copies then went back to the backup's homes, for nothing.
`TestARestoreSendsGroupsToWhereTheirFilesAre` failed in 7 runs of 150. With the group retraced first, it failed in none of 250.
