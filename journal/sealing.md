# Sealing recordings into stripes

## The problem

On 75 machines, 69% of all pairs of nodes would lose rows if they failed together, and two copies fill 300 disks in 44 weeks. This entry is about where stripes go, and how they are made and kept.

| Option | Verdict |
|---|---|
| Three copies | As safe, but the disks fill in six months. |
| Stripes within a batch | Eight ninths of every read is remote, and an acknowledgement waits for twelve disks. |
| Stripes across batches, at ingest | An acknowledgement waits for eight other batches. |
| Sealing when cold | A week's recordings use nearly every pair of disks, so most of the risk stays. |
| **Sealing whole pieces at close** | Chosen. Only this was built. |

The [chances of loss](#the-chance-of-loss) come from a Monte Carlo model over real tables of groups, with forced and weighted failures. It counts no disk as rebuilt until all are, which overstates the risk.

## Where the first design was changed

| Planned | Built | Why |
|---|---|---|
| The spare's files leave their groups. | It stays an ordinary holding. | Leaving needs a relabelling, its undoing after a restore, and a rule for holdings that appends share. Each could lose rows. Staying costs the repair of a week's copies, about 3% more, and status shows those bytes at a margin of one. |
| The table of groups is 64 records, which the janitor renews. | Every node derives it from the roster. | There is nothing to store, restore or renew. Each group draws segment numbers from its own fixed sequence, so a new disk changes only the groups that draw it. The table changes wholly when the highest number passes a power of two. |
| An append's stripes are linked when it is rebased. | It is sealed afresh. | It happens only after a redistribution, and saves a second way to write stripes. |
| A group with a margin of two waits 15 minutes for a silent node. | It starts at once, and is called off if the node returns with its files. | The waste is bounded by the outage, no margin is given away, and `--repair-after` keeps one meaning. |
| A long seal saves its progress. | It goes through its own list again, and encodes only the stripes whose groups have moved. | Moves were the only common cause of waste. A janitor that dies still wastes its seals. |

## Dealing

Each stripe takes the group whose homes have most of the pieces that are left, the fullest nodes first. Stripes are always full but for the last few pieces of a recording. By `go test -v ./internal/storage/placement -run Dealing`, with four disks a node:

| Nodes, racks | Pieces | Stripes | Change node | Are copied, and not linked | Files on a node |
|---|---|---|---|---|---|
| 8 | 64 | 16 | 0 | 5 | 11 to 13 |
| 18 | 64 | 8 | 0 | 12 | 3 to 7 |
| 18, 5 | 500 | 56 | 0 | 32 | 35 to 40 |
| 75, 5 | 64 | 8 | 7 | 32 | 0 to 4 |
| 75, 5 | 2,048 | 228 | 4 | 135 | 33 to 40 |

The last is 1.334 files a piece, or 1.355 bytes a byte with each file's own parity.

## On real processes

`go run ./bench/year bin/chirpdb DIR sealing`: 18 nodes share one 32-core machine and a tmpfs. Jobs of 0.2 s run beside an ingest of 128 MB/s, twice the average. Three runs each, in turn.
The runs without sealing ingested eight recordings of 500 MB, and the others five.

| | Sealing only on request | Sealing unasked |
|---|---|---|
| Jobs' median beside the ingest, ms | 217, 246, 215 | 212, 236, 176 |
| Their p95 | 470, 619, 597 | 615, 517, 535 |
| Their p95 with no ingest | 592, 429, 606 | 355, 404, 774 |
| Unsealed when the ingest ended | all | none |
| Bytes a byte, once sealed | 1.377 | 1.378 |
| A lost node's rebuild, MB/s | 235, 279, 246 | 277, 352, 345 |

The p95 varies by far more than the tenth that sealing may add, so this shows only that no large cost is hidden. From 14 to 17 of the 17 nodes that were left took part in each rebuild, of 180 to 300 MB.
On 75 nodes, in one run of `long`, 8 GB were sealed and proven at 2,076 MB/s, and took 1.356 bytes a byte. In ten draws of `losses`, three of 18 nodes died at once: every read was right, and no job failed.

## Jobs beside a rebuild

A rebuild was to add at most a quarter to the p95 of jobs. The guess was that the disks' queues would see to that, as they do for copies. They don't: the decodings take the cores. So while a node has jobs, it now decodes one file
at a time, and rests twice as long as that took for each loss that the stripe could still take. By `decoding`, with 1.2 GB lost, three runs each. The first row is from a quiet machine, and the others from a busy one.

| Rests, at a margin of two | Median before, ms | Meanwhile | p95 before | Meanwhile | Nine tenths took, s |
|---|---|---|---|---|---|
| none | 274, 162, 163 | 670, 814, 506 | 358, 322, 190 | 699, 1,134, 750, of five jobs or fewer | 2.0, 2.0, 2.6 |
| **4** | 165, 152, 152 | 249, 212, 192 | 213, 225, 189 | 490, 643, 340 | 9.4, 11.8, 11.6 |
| 9, in one run | 171 | 186 | 194 | 430 | 18.7 |

The target is missed either way, on nodes that share their cores. Longer rests were not taken, since they lengthen the time at a lower margin. Of the 17 nodes, 16 or 17 took part.

## Sealing unasked

It was off until 0.5.0 ([sealing by default](sealing-by-default.md)). It was to go on only if the main job on a recording with no spare took at most 1.3 times as long. On 15 nodes with links of 700 Mbit/s a first job took 2.1 times as long,
since twins must fetch the rows that the second copy gave them. With the rows cached it took 1.1 times, and with the spare no longer. Against that stands the chance of loss of whatever nobody seals.

## What was not obvious

- **A move of stripes fills only the slots that change.** A pair's fills both. With twelve homes that would be 144 offers a file. It would also never end on 14 nodes with three dead, where two of the three roles have somewhere to go.
- **Homes must compare while another is out.** A pair just waits. Stripes would then leave a wiped node empty for as long as any other was away.
- **Rebuilds of stripes have their own workers.** One share takes hours, and eight would have held up a result's last copy. All nodes take groups in one order, since a move ends only when every old home has come to it.
- **The files of a stripe differ in size**, so digests agree only in their counts and labels, and a rebalance goes by each home's own bytes.
- **Each of eleven homes asks a share whether its names are right**, which walks it. The answer is kept for half an hour. Having each compare only with the next in a ring was written and dropped: a home that gains its first file just after another is wiped has no doubt, and breaks the ring.
- **A purge can break the rule of the proof.** An append may share unproven stripes whose own version, and so whose spare, is being purged. That purge waits. Likewise a second seal keeps the first spare until some stripes are proven.
- **The janitor seals a name's last version first**, which takes the earlier ones with it. In the order of its queue, each would have had all the later ones rebased.
- **The janitor took a cluster that it had never walked for one with no stripes.** So a drain below eight nodes, begun before its first walk, never ended. A test failed for that in about half its runs.
- **Marks on small clusters** added a record for each append, which a test of the catalog's size caught. They are left out under eight nodes, and a daily walk covers the race with a growing cluster.

## What a tester found

- **Rows were lost** after a backup of format 1 was restored over a sealed recording. The conversion took the sealed manifest from lost+found, renamed each piece and kept its stripe. The janitor then mended files under the stripe's names,
  and took that for success, so lost+found could be purged. Now the conversion decodes such pieces into copies, no mover lists a stripe that it did not write, and a mark of hurt goes only on a survey.
- An unsealed append got a week's spare, which kept its parent's stripes, and so held up the drain that had narrowed them. A spare that keeps stripes of another code now goes at the proof.
- Draining a node of a small rack overfilled another, which then could not be lost. Stripes are now narrowed for lack of room in the racks too, and keep their parity.
  That waits until every node names its rack, or naming them one by one would reseal everything at each step.
- Status gave a margin of two to stripes whose homes were up but wiped. It now leaves out the homes that a comparison has found short.

## Found on the way

- The giving back of third copies retraced every share after any restore with loss, and so failed while a node was silent. It now shares the repairer's step, which is done once.
- A rebalance split a scan as a last resort even when the nodes were as even as whole pieces allow. That pass is now undone unless it gains. Judging the gain by the spread failed: with two full nodes, relieving one leaves the spread as it was.

## Costs and limits

- A small append takes up to 1+m bytes a byte, and k+m files.
- A backup of format 1, restored over sealed recordings, needs about 5.5 bytes a byte until lost+found is purged. With less room they stay unconverted.
- A rebalance moves spares too, and counts their links twice.
- With over m homes away for longer than `--repair-after`, a group moves to homes that can be given nothing. The old ones hand over their files when they return, and readers look there meanwhile.
- Maintenance still refuses two nodes that are the homes of one page or one spare.
- Small racks beside a large one take more than their share, since each must give a stripe its m homes.

## The chance of loss

These are yearly chances of losing any row, from a Monte Carlo model of 75 nodes in five racks, with 300 disks of 14 TB that are 80% full. Each column is a separate risk.
The rates are guesses: 2% of disks and 1% of nodes fail each year, and each node gives a rebuild 100 MB/s.

| | Failures are independent | They are ten times likelier in a rebuild | A yearly power cut kills 0.2% of disks | It kills 1% of nodes | Hours to rebuild a disk |
|---|---|---|---|---|---|
| Two copies | 0.6% | 6% | 10% | 16% | 0.8 |
| 9+3 | 0.000004% | 0.005% | 0.004% | 0.7% | 4.1 |
| 9+3, with four recordings unsealed | 0.005% | 0.05% | 0.4% | 2% | |

The figures were recorded in commit 31f710e9. The model was a prototype that is not in the repository, so no command here repeats them.
