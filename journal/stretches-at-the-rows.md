# Stretches where the rows lie

## The problem

[On 75 two-core machines](sub-bands-on-75-machines.md), 2^33 voltages took 13.9 s at DM 71 and 29.6 s at DM 500. There the wire costs processor time, so it does not
hide behind arithmetic. Counting ticks on 16 such machines showed the cores 90% busy, where we had guessed at half. While a node only computed it finished a
stretch's tasks at a steady rate. Once bytes moved, the kernel, the tunnels and the host took 40 to 70% of its time.

Most of those bytes were raw rows. Batches went round the nodes, so each twin fetched all of its stretch: 4 bytes a sample, against 0.6 of series at DM 71.

## The design

**Runs, with chained mirrors.** A recording of known length gives each node one run of its share, up to 32 batches, and mirrors it on the next run's node. A node so holds
two runs that touch, which is just the length of a stretch when both copies are computed. Alternate nodes make the first copy, and the rest the second.

| Layout, by arithmetic | Raw bytes a sample | Cuts for each node | Holders of a lost stretch's rows |
|---|---|---|---|
| Batches round the nodes | 3.9 | 1 | all |
| Runs, mirrors scattered | 2 | 1 | many |
| Runs, mirrors half the ring away | 0 | 2 | 1 |
| Pairs of nodes with one double run | 0 | 1 | 1 |
| **Runs, chained** | 0 | 1 | 2 |

The ring is shuffled for each signal, so a node's rebuild is still shared by all once there are many signals. The prices: a short part of a recording is on few nodes, and
clients must send eight runs in turn, so that closing an interrupted ingest can discard up to 256 batches and not 32. A pipe is still dealt batch by batch.

**The scheduler** gives each run to a holder, up to 1.3 times its share, and more with a long sweep. What is left is cut as before, and runs first on the nodes that get it.
A stage whose tasks pass nothing to their neighbours is no longer dealt in stretches at all.

## What each step gave

Seconds of single jobs, then wire bytes a sample. The first job after a start is left out. Other changes went in between the rows, notably results of 6 bytes a sample
and not 8 before the second, and the machines are noisy, so differences under 15% mean little. The 16 machines had 1.83e9 samples, for the same stretch as on 75.

| Machines | Change | DM 71 | DM 500 |
|---|---|---|---|
| 16 | Before | 9.3; 5.1 | 20.8 (on fresh pages); 13.4 |
| 16 | Runs, and stretches at them | 7.8, 6.7; 2.5 | 15.4, 16.5; 10.5 |
| 16 | No thefts from stretches | 8.9, 6.0, 6.7; 0.8 | 13.2; 5.2 |
| 16 | Thefts, priced whole and charged to the sender too | 8.5, 7.5, 6.5; 0.9 | 11.4; 6.2 |
| 75 | About the same | 8.0, 11.2, 9.3; 1.0 | 19.8; 8.4 |
| 75 | Half as many tasks, and short ones three to a call | 6.9, 9.9, 7.0; 1.0 | 16.9; 6.1 |
| 75 | The driver's node is dealt less, and thieves count their cost twice | 6.9, 6.8, 5.7, 6.0; 1.1 | 14.1, 12.8; 7.1 |
| 75 | The same with no thefts, and no run shortened | 6.0, 7.3, 7.9, 7.4; 0.8 | 11.1, 11.2; 4.7 |
| 75 | Thefts need a margin that grows with the sweep | 7.6, 8.2, 5.6, 7.3, 6.4; 0.9 | 11.9, 12.1, 12.3; 4.7 |
| 75 | The driver's node runs nothing that all wait for | 6.5, 6.3, 7.3, 6.5, 6.9; 0.9 | |
| 75 | The edge's first pass stays with its rows | 6.6 (5.5-9.4) of ten; 0.8 | 13.1; 4.9 |

**The driver was the limit on 75 machines.** It made about 3,500 calls a second, and the job had 17,000 tasks. Every node's tasks of 10 ms took 100.

**The tasks that were redone** with no fault came from evictions. At DM 500 a join waits long for a busy neighbour, two nodes said so, and the neighbour's whole stretch was remade.
Now most of the job must be waiting, from a third of the nodes, or else the wait must be twelve times too long. No later job on the even signal redid a task without a fault.

**The edge's first pass** ended at 1.4 to 1.7 s, though nine tenths of it was done by 0.5. Nodes stole its last tasks, all read the rows from one slow holder, and took a second each.
Leaving those tasks to the two holders made it 0.5 to 0.9 s in nine jobs of ten. The whole job's gain was lost in the noise.

**A packed signal's holders lend** tasks one at a time, and only as many as keep a link busy. That needs no belief about the link's rate. In simulation, 2^30 samples on three pairs
take 4.4 s at 25 MB/s and 2.5 s at 200, against 27.9 and 3.75 in stretches. Thefts of many tasks at once took 14 s with the right rate, and 28 with a wrong one.

## The limits

The probe's medians were 151 MB/s of wire, 2.6 GB/s of writes, and 1,276 and 469 million samples a second to split and to join.

| Seconds for 2^33 on 75 | Processor | Disk | Wire | Roofline | Their sum | A median node ends at |
|---|---|---|---|---|---|---|
| DM 71 | 0.7 | 0.5 | 0.4 | 0.7 | 1.6 | 4.4 to 5.2 |
| DM 500 | 1.0 | 0.5 | 3.1 | 3.1 | 4.3 | 8.2 to 8.8 |

A real task costs about 25 ns a sample where the probe's kernels take 6, for its checks, packing, checksums and parity, and series that have left the cache. That is most of the gap.
The rest is the tail: the slowest machine has half the median's speed, and relieving it costs nearly as much as waiting for it.

## What failed, or was not tried

- **At most two large requests to a holder,** so that joins would not all get their series together. DM 500 took 19.0 and 14.0 s, and the median node ended no sooner.
- **Pricing a theft by the owner's recent pace alone.** A node that stalled for a second lost its whole stretch to one that was still busy. A theft now takes half at most, and only a thief with less to do.
- **Walking every second stretch backwards** was not built. The slowest node is never idle, and would send the same bytes.
- **One split for both copies** would save 4 ns a sample, and send half the series.
- **Fresh pages** cost these machines about 3.5 core-seconds a GB. A job after two idle minutes takes 10 to 13 s at DM 71, and 23 at DM 500. Nothing was done about it.
- **A tenth of the nodes at triple load** takes 1.6 times as long as quiet. Their rows have only two holders, which must send whatever others take.
- **Leaving holders out.** At DM 500 the planner sometimes took 64 of the 75, and those jobs took 18 to 21 s. Its model let the other nodes' stretches grow, whereas each really gains
  a second, short one. With that mended the model gives each node 1.5 times the series to fetch, which is about what the times showed. [Three later jobs](sixty-users-on-machines.md) all took 75.
