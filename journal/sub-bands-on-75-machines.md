# Sub-bands on 75 machines

The first run of the sub-bands and [stretches](stretches.md) on separate machines: two cores each, 2^33 8-bit samples. [Stretches at the rows](stretches-at-the-rows.md)
came next. Here the targets for speed were missed or left untested. This says why, as far as it was found.

## Folds: a task for each stored piece

Pieces go round the nodes, so an unbroken stretch fetches 97% of its rows: 1.6 s of wire at the probe's rate, and 4 s for a packed signal of a quarter
the size. A fine channel needs only its halo, so a task can be one piece. Blocks advance by multiples of three, which no piece is,
so each task starts its own blocks at its piece's start. The price is more sums, all held until the end, so a millisecond pulsar or a very long job keeps stretches.

It moved 0.3 bytes a sample at DM 71, and 0.6 at DM 500. Stretches were not timed beside it, so the gain in time is only worked out.

Of 2.2 s, detection took 1.6 and the reduction 0.5. A task cost about 11 ns a sample, where the probe's arithmetic is under 5. The model chose one large
transform a block with no bank, and its first pass and multiplier, which stream from memory, were 28% of the profile. Timing the other layouts at this task size is the next step.

## Voltages at DM 71: the costs add

The roofline takes the longest of wire, disk and processor. On these machines all three are processor time. Five seconds of a job, on six nodes of two cores:

| Who | Core-seconds of 10 |
|---|---|
| The node | 5.3 to 5.7 |
| The tunnels | 1.8 to 2.0 |
| The loop device under the disks | 0.8 |
| Stolen by the host | 0.4 to 1.2 |

Within the node, joins were 43%, splits 13%, and Huffman coding and decoding 23%. The coding is chosen because transfers are slow, but here they are slow for want of
processors. It saves 1.2 bytes a sample for 1.3 of those core-seconds, while the tunnels carry 3.9 for 1.9, so it probably loses. It was switched off [later](#again-on-15-machines).

Raw rows are most of the traffic, since each twin fetches all of its stretch. Storing a recording in runs as long as a stretch would remove nearly all of that. It was not
built: a view of a part, or an ingest, would then fall on two nodes at a time.

## Voltages at DM 500: thefts

The sweep is as long as a stretch. One job each, on all 75 nodes:

| Scheduler | Seconds | GB sent | Half the nodes had ended by |
|---|---|---|---|
| As it was | 29.4 | 118 | 25.6 |
| No spare attempts (445 tasks were also redone) | 27.2 | 113 | 24.8 |
| No thefts | 22.8 | 72 | 17.8 |
| Neither, and equal stretches | 26.0 | 65 | 15.1 |
| Moves priced four times as high, beside two ingests | 33.7 | 95 | |

A stolen join fetches all its series, mostly from the node that it was meant to relieve. That node and its neighbours then look slower, and are stolen from again.
"Steal a task whose tiles must follow it only if that relieves its owner" counts as relief only a join's time less that of sending its tiles. It was not kept.
In simulation, with half of 20 nodes at 0.7 of the speed, it cut the series moved only from 20% to 18%, against 12% on even nodes, since splits are still stolen.
And it judges a theft by its first join, so it could refuse a long one, whose later joins move nothing. A theft should be priced whole. At DM 71 the same switches changed little: 14.8 s as it was, 14.0 with no thefts and 13.8 with neither.

Even without thefts a slow node holds up both its neighbours, because it must send them series whatever its share. And every split runs before any join,
since a stretch's first joins need its neighbour's last splits. Walking every second stretch backwards would let them start at once. It was not tried.

## Also seen

- The planner took 64 of 75 idle nodes for most voltage jobs, at nearly equal prices. Its predictions were 4.7 to 18.7 s for jobs of 12.5 to 16.2, and 15 s for 27 to 31.
- Three of the four DM 500 jobs that the scheduler ran unchanged redid 136 to 473 tasks, with no fault injected. The cause was not traced.
- At full load the mix finished no more jobs than version 0.2.0 did. Its background traffic, which includes 250 acknowledgements a second from one client, made `list` take seconds for both.
- A 2-bit recording of 2^37 samples was stored from a pipe in 186 s. No job was run on it.

## Again, on 15 machines

A later build, with 2^30 samples and about the same sweep for a stretch. The builds ran as separate clusters on the same machines, one job at a time, and all
in the table used 15 nodes. Seconds are the median and range, with the number of jobs, and then wire bytes a sample. Every result was checked in patches, to 4.4e-7 or better.
The first job after a start is left out: 8.1 and 8.3 s at DM 45, and at DM 315 15.7 s plain and 13.6 s with no thefts.

| | DM 45 | DM 315 | DM 45, packed on 3 with paired mirrors |
|---|---|---|---|
| Huffman codes | 6.6 (5.9-7.4) of 6; 4.6 | 11.0 (11.0-11.6) of 3; 10.6 | 10.6 (9.3-11.2) of 3; 5.6 |
| Plain | 6.5 (5.8-7.4) of 5; 5.2 | 11.9 (10.6-13.1) of 5; 12.4 | 9.4 (7.7-10.0) of 3; 6.5 |
| Huffman codes, no thefts | | 11.0 (11.0-11.0) of 2; 8.6 | |
| Version 0.2.0 | 8.4 (8.1-9.3) of 3; 6.2 | 12.9 (12.7-17.1) of 3; 18.8 | |

**The Huffman codes were deleted.** They save about an eighth of the traffic. They tied at DM 45, lost by 13% on the packed recording for which they were built, and
won by 8% at DM 315, where the plain runs came in after the decision. All three pairs of ranges overlap, so this shows no gain, rather than a loss. No rule follows from it, and plain reads are 200 lines shorter.

**No task was redone** in 15 jobs at DM 315, and the logs of the first nine show no lost worker. So the cause on 75 machines is still not traced. A likely one is the
eviction of holders on a congested network, which has since been mended, but 15 nodes may also be too few to show it.

**Thefts still add traffic, and gain nothing here.** The jobs sent 8.9 to 11.5 bytes a sample with them, and 8.1 to 8.9 without, in the same time. What varies is the joins' part, 6.9 to 9.0 GB,
while the splits' stays at 2.6. The scheduler was left alone.

**The planner's choices cost more than either.** For three jobs at DM 315 it took 8 nodes, and 13.4 to 15.1 s. Told to spread the packed recording, it took 8 nodes and 11.6 to 15.4 s.
Told to take 15 and compute the second copy, it chose the transpose, and 15.4 to 19.7 s. It priced the sub-bands there at 16 to 26 s, and they took 9.3 to 11.2.

## Wrong guesses

- That the wire would be the limit, and hide the arithmetic.
- That a node's slowness is its own. It is as much that of the nodes from which it fetches.
- That TCP was timing out. Nodes counted 35 to 113 timeouts in some 40 million segments.
