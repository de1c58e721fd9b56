# A flood's sends and writes

**Problem.** Beside one user's 90 jobs, on eight nodes of two cores, another's job took 2.0 to 2.9 times as long. The target was 1.5, at a cost of under a tenth of the flood's rate and 3% of the jobs at full load.
The guess was that the flood's transfers were to blame, since they run above all arithmetic. **Nothing tried met the target, and none of it was taken.**

The nodes were pinned to 16 cores of one machine, and shared its one disk. Each job dedispersed 50 million samples, and passed its self-check. The flood was kept at 90 jobs.
The variants were switched within one cluster, in random order. A job gave way while its node had a task with under half as long left.

## A first look

These are medians of three jobs, in seconds, in three clusters. Another benchmark had the machine's other cores, and three more runs timed out before they gave figures. Alone, the job took 0.45, 0.38 and 0.34.

| The flood's work | The other job |
|---|---|
| Unchanged | 0.62, 0.67, 1.02 |
| Sends, receipts and disk operations run below all other arithmetic | 0.77, 0.69, 0.65 |
| One disk operation at a time | 0.73, 0.82, 0.62 |
| A sync after every 2 MiB | 0.72, 0.55, 1.04 |
| Each step of a transfer pauses for up to 30 ms | 0.55, 0.53, 0.62 |
| Its threads count for less when an urgent one picks a processor | 0.55, 0.69, 0.55 |
| That, with lowered transfers, and its arithmetic at nice 19 | 0.68, 0.77, 0.76 |
| That choice of processor, with pauses of 250 ms for transfers and arithmetic | 0.56, 0.59, 0.93 |

Single jobs vary by a factor of two, so these rows can't be told apart. Bulk writes are already direct, so the kernel holds few of a flood's unsynced bytes.
Lowering threads so far also looks dangerous. On cores that other programs were using, the variant with nice 19 took the urgent job from 0.3 s to 1.2, and once to 6.5.

## Pauses

The short pause looked best, and was tried again with seven jobs a run on the disk and six in memory, on an otherwise quiet machine. A second kind pauses for at most half of the time, so that a write is not taken for stalled.
Full load is 16 clients with jobs of 2^21 to 2^25 samples, for 8 s on the disk and 4 s in memory.

| Files | Pauses | The other job, over alone | The flood's jobs a second | Jobs at full load |
|---|---|---|---|---|
| On the disk | none | 2.37, 1.90, 2.54 | 2.3, 2.1, 1.9 | 125, 102, 95 |
| | of 30 ms | 2.62, 1.36, 2.40 | 1.8, 1.8, 1.8 | 106, 92, 84 |
| | for half of the time | 2.46, 2.37, 1.61 | 1.9, 2.0, 2.1 | 110, 130, 132 |
| In memory | none | 1.40, 1.33, 1.50 | 4.3, 6.2, 6.8 | 115, 155, 149 |
| | of 30 ms | 1.20, 1.39, 1.17 | 4.2, 5.4, 5.8 | 80, 136, 124 |
| | for half of the time | 1.25, 1.56, 1.30 | 3.4, 4.9, 5.8 | 110, 124, 128 |

In memory the unchanged program is within 1.5. The plain pause gains about a tenth there, and costs a tenth of the flood's rate and a fifth of the jobs at full load. On the disk no gain is shown.

**So the guess was mostly wrong: the excess comes with the disk.** The job's waits to store went from 1.1 to 2.0 core-seconds alone to 2.4 to 4.0 beside the flood.
Eight nodes' queues feed that one device, and none can order another's writes. Nodes with disks of their own may therefore do better. That was not measured, and should come before any further design.
