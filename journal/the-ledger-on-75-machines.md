# The ledger on 75 machines

[The questions](skew.md#questions-for-separate-machines) were those that the model and one machine could not settle.

The machines were virtual, with two cores and 8 GiB each, and a client of eight cores. Their links gave 157 to 269 MB/s into each (median 202), through tunnels that use the same two cores.
Commit c9cbb287 and 0.3.0 ran on the same machines, each with a cluster of its own, in four turns within half an hour. The single jobs were checked in patches, to 6.6e-7 or better.

| Seconds, every job | c9cbb287 | 0.3.0 |
|---|---|---|
| 2^33 voltages at DM 71: a node's first job | 7.1 7.2 | 9.2 |
| Later ones; the last three beside a profiler | 5.9 5.9 5.2 5.0 5.0, 5.8 7.5 4.8 | 5.1 5.9 4.9 |
| Their wire bytes a sample | 1.4 to 1.9 | 0.7 to 0.9 |
| With the second copy sent | 8.8 8.5 | 12.0 9.5 |
| At DM 500; the last two beside a profiler | 10.6 9.2 13.8 12.4 10.9, 11.1 8.7 | 12.0 10.6 12.3 |
| Their wire bytes a sample | 6.0 to 6.5 | 4.5 to 4.9 |
| A profile of 512 channels | 1.8 1.5 1.8 1.7 | 2.1 2.0 1.7 1.6 |
| Eight nodes at triple load: voltages | 7.1 6.3 6.2, 8.2 (first) 6.4 6.5 | 7.6 7.7 6.5 |
| The same: a profile | 2.3 2.2 2.6, 3.7 2.7 3.1 | 2.5 2.5 2.8 |
| Eight disks at 100 MiB/s: voltages | 8.1 8.6 7.5 8.0 | 14.0 (first) 14.4 11.5 12.3 |
| 2^30 hashed on three segments, with a sweep of a quarter | 2.5 2.8 2.3 | 11.9 10.5 9.1 |
| 2^30 on three pairs, at DM 497 | 3.9 2.4 2.5 | 6.9 5.3 4.6 |
| 2^28 at DM 71 | 0.8 0.9 0.8 1.0 | 1.9 1.6 1.7 1.4 |

Sixty users ran once for each build, with eight nodes at triple load, and another killed 25 s into the bursts. Results were compared with the same job's alone. None failed, and only the killed node was counted as down.

    chirpdb bench mixed --no-reference --signals 2 --layouts hashed,even --sweeps 0.25 --rate 0.6 --for 40s --burst 30s --workers 32 --phases bursts:90s,full:30s

| | c9cbb287 | 0.3.0 |
|---|---|---|
| Bursts, 62 jobs: p50, p95 and worst seconds | 1.6, 3.9, 10.2 | 1.5, 6.0, 6.8 |
| Acknowledgements then: p50 and p99 | 0.19, 3.0 | 0.18, 0.94 |
| Jobs an hour at full load | 22,650 | 22,400 |
| Their p50 and p95 seconds | 3.3, 14.3 | 3.0, 21.1 |
| p50 of reads, listings and acknowledgements then | 0.17, 0.47, 1.4 | 0.06, 0.11, 0.27 |

## What it showed

- The hashed job is 4.1 times as quick, near what the model said. Moves did no harm at DM 500, and little good.
- **The model's gain of a fifth for the quiet job did not appear.** The job sends twice the bytes, and bytes cost these machines processor time.
- A quiet job's cores spent 45% of their time computing, 23% preempted, 15% with no task, and 13 to 18% reading or fetching. At DM 500 they computed for a quarter, and with a sent copy for a sixth.
- **Under load the ledger moved two to three times the bytes**: 10 to 12 GB for a job that took 4 to 6 in 0.3.0. Everything else then waited three to five times as long. Neither the model nor one machine had shown that.

## Questions for a second run

The cures were fitted to those timelines in the model, which had been wrong about the quiet job. One machine has neither the tunnels' cost for each byte nor a driver of 75 nodes.

1. Do fewer tasks, the cheaper edge, warm pages and refused races shorten the jobs above, and the first job?
2. Under load, are the bytes and the others' waits back to 0.3.0's?
3. Does the picture of health mark sound nodes on such uneven machines, and does it name the slow disks?
4. What do `--bits 8` and named racks cost, and does a search run across machines?
