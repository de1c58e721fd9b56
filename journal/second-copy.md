# The second copy of a result: sent or computed

## The problem

A result is on two nodes before it commits. At first each task wrote its rows and sent them to a second node. With exact
blocks that was 8 of the 9.1 wire bytes a sample. On 16 two-core machines 2^30 samples took 4.5 s, and the processors were
busy with the tunnels between them: a wire byte cost about 5 ns of CPU there, so 40 ns a sample, against about 22 ns for
the arithmetic. On one quiet machine the same figures were 0.9 ns a byte and about 5 ns a sample. So doing the arithmetic
twice should win on the machines, and be close on one. Both ways were built.

## How it is computed

`flow.Twice` doubles the last stage: tasks 2i and 2i+1 are twins, and each writes one local copy. The input has two
copies, so each twin goes to one of their nodes. At the commit `table.Pair` joins two pieces if their checksums are equal
and their nodes differ. Otherwise it copies one, and the other is collected.

Safety rests on that step and on `Publish`, which refuses a piece that is not on two nodes. It does not rest on the
scheduler, whose rule can therefore be soft: twins keep apart unless no other node will take one, or the others are
already late with it. A hard rule would make a job on two nodes wait for the slower, and stop when one stands down.

## Separate machines

16 two-core machines, 2^30 samples, a sweep of 2^20, blocks, run alternately. Seconds from submit to commit.

| input and links | sent | computed | wire GB, sent and computed |
|---|---|---|---|
| even | 5.54 (cold), 4.53, 4.46 | 2.72, 2.45, 2.51 | 9.2, 2.5 |
| packed on 3 nodes, paired mirrors, spread | 5.09, 5.26 | 3.06, 3.07 | 10.7, 4.4 |
| links capped at 600 Mbit/s | 12.57, 11.89 | 3.83, 3.87 | |

Later, left to itself, the planner computed the copy for both methods. Blocks took 2.29 to 2.44 s (predicted 2.5 to 3.4).
Transposes took 7.56 s (predicted 8.0), against 8.8 to 9.0 s with sent copies; that was an earlier build, so not all of
the gain need be from this. A twin of theirs fetches 6 bytes a sample to save sending 8.

## Where it starts to win

One machine of 32 cores, shared and very busy (load 120 to 310), so only large differences mean anything. Eight nodes of
two cores, each in its own network namespace with `tc tbf` on both directions of its link; 2^27 samples, blocks, tmpfs.
Median and range in seconds. The first series is the first version, 4 jobs a cell; the second is the final one, 6 jobs.

| Mbit/s | input | sent, first | computed, first | sent, second | computed, second |
|---|---|---|---|---|---|
| no cap | even | 0.91 (0.84-0.96) | 1.02 (0.97-1.15) | 0.66 (0.43-1.16) | 0.68 (0.49-1.05) |
| 4,000 | even | 0.92 (0.91-1.02) | 0.92 (0.88-0.98) | 0.82 (0.71-0.92) | 0.92 (0.64-1.07) |
| 2,000 | even | 1.15 (1.04-1.26) | 0.70 (0.61-0.77) | 1.39 (1.16-1.57) | 1.05 (0.46-1.98) |
| 1,000 | even | 1.80 (1.76-2.21) | 1.46 (1.20-2.52) | 1.81 (1.59-2.33) | 1.42 (0.97-2.20) |
| 500 | even | 3.44 (3.30-3.70) | 1.63 (1.25-2.12) | | |
| no cap | packed on 2 | 0.87 (0.79-0.93) | 0.92 (0.86-1.07) | | |
| 1,000 | packed on 2 | 2.31 (2.07-2.81) | 2.47 (1.75-3.91) | 1.76 (1.64-1.97) | 1.00 (0.79-1.47) |

Computing starts to win between 4 and 2 Gbit/s a node, or 1 to 2 Gbit/s for each core. Wire bytes a sample fell from 8.9
to 2.4 (3.0 packed). With no cap, computing took a tenth more processor time: 6.9 s against 6.3, and 7.6 against 7.0.

On plain loopback (4 nodes, 2^27, 3 jobs each, load near 280) nothing could be told apart. Blocks took 0.38 to 0.57 s sent
and 0.39 to 0.72 s computed. Transposes took 0.88 to 1.02 s and 0.92 to 1.16 s, at 18.6 and 15.2 wire bytes a sample.

## The choice

Neither way is always better, so both stay and the planner prices them. Computing must gain 5%. It is priced only if the
last stage stores more than it reads and fetches, and if nine nodes in ten have the same kernels: twins that round
differently would pay for both ways. The first version, with a switch, is the commit "Compute the second copy of a block
instead of sending it".

## What went wrong

- The disks' rate was learnt from whole stores, wire included: 480 MB/s on disks that write 2 GB/s. Twins would have
  looked bound by the disk. The local write is now timed alone, and the machines then showed 2.2 GB/s.
- A copy used to leave a node whose disk looked slow. On the busy machine, jobs with twins moved up to 8.8 bytes a sample,
  and up to 6 pieces had to be copied at the commit. A twin's copy now stays unless the disk has stalled or failed. In the
  second series, which followed, no piece was copied at a commit.
- A first draft of the planner priced twins only when the network was the scarcest resource. On the machines the wire is
  paid for in processor time, so that test was dropped.

## Faults

The fault harness ran twice with every job forced to compute its copy: 47 finished jobs under kills, a pause, a wipe and a
blackout, and then 497 under its default set of faults. Every promise was kept.

On the 16 machines, with the planner choosing, 8 users worked for 230 s (seed 31) through a power loss of one node and of
all, full, one-way and partial cuts, a pause, and a destroyed catalog member. There were 4,500 batches, 778 finished
jobs, 4,655 reads and 642 moves. Every promise was kept. The longest read took 18.9 s, and the longest close 11.9 s.

## Known weaknesses

- Twins still move about 2.4 bytes a sample, where the model expects almost none. The likely cause is that a task's rows
  span stored pieces on different nodes. Cutting tasks at the pieces' edges was not tried.
- On the busy machine the planner leaned to computing where it gained nothing: uncapped links, and transposes on loopback.
- Differing twins are tested with made-up bytes, not on a cluster with mixed kernels.
- A node that is lost after its twins have finished is made good by copying at the commit, not by computing again.
