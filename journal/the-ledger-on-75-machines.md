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

## The second run

Commit 59d2b3bc and 0.3.0 ran on another 75 such machines, in five turns. The links were not probed. [Another page](figures-before-0.4.0.md) has the sixty users.

| Seconds, every job | 59d2b3bc | 0.3.0 |
|---|---|---|
| 2^33 voltages at DM 71: a node's first job | 4.9 4.8 | 7.9 |
| Later ones | 4.1 4.0 3.8, 4.7 4.0 5.0 | 5.0 5.4 5.0 |
| The share of the time after the median node ends, first jobs too | 17 19 16 16, 11 12 11 27% | 36 24 27 28% |
| With the second copy sent | 7.4 7.4 | |
| With `--bits 8` | 4.0 4.1 4.1 | |
| At DM 500 | 7.8 8.3 8.0 | 16.4 12.0 10.5 |
| A profile of 512 channels | 2.2 1.2 1.2 1.7, 2.0 1.2 1.1 | 2.3 2.3 2.3 1.8 |
| Eight nodes at triple load: voltages | 4.8 4.9 5.5 | 9.1 (first) 7.0 6.8 |
| The same: a profile | 1.6 1.6 1.4 | |
| Eight disks at 100 MiB/s | 7.7 10.4 9.0 8.2 | |
| All disks at 600 MB/s | 5.6 (first) 4.8 4.9 | 8.4 (first) 8.0 6.7 |
| The same, with `--bits 8` | 4.5 4.0 3.9 | |
| 2^30 hashed on three segments: the mean of three | 2.4 | |
| 2^28 at DM 71 | 0.8 0.8 0.9 | 1.6 1.4 1.3 |

- The quiet job is 1.2 times as quick as 0.3.0's, where twice is wanted. Its cores are now preempted for 30% of the time, and what takes them has not been broken down.
- **Slow disks gained nothing since the first run, and may have lost:** 2.1 times the quiet time, where the refitted model said 1.35. `decimate` took 2.8 to 4.4 s, against 2.4 to 3.2 before its tasks grew fourfold. Keeping the edge series is the cure that is left.
- A build's first profile takes nearly twice as long as its later ones. The one that was looked at had another plan, with 639 tasks for 352.
- Under load the slowest jobs moved 4 to 9 GB, no longer 10 to 12. The others' median waits equalled 0.3.0's. But 0.3.0's own were three times those of its first run, so single runs can't settle that.
- No node's log has a verdict of health: none for the hogged nodes, and none for the slow disks either.
- `--bits 8` gains only where disks are slow. Racks were not tried.
- A search of the 21 s recording, with `--dm 0:2000:0.13 --channels 4096 --average 8`, took 16.6 and 11.1 s against a predicted 7.5 and 8.1, and sent 4 to 5 bytes a sample. Both runs listed the same eight pulses, 2.68 s apart, at the trial nearest the pulsar's DM. They were not verified. The last 7% of the tasks took about half of the time.

## Questions for a third run

Fifteen machines showed the gain of fewer bytes and of kept edge series. They can't show these:

- Does that gain hold on 75, where one driver serves five times the workers, and a sweep crosses more nodes?
- What does the main job cost on a recording that is sealed 9+3 with no spare, and with a node dead? On 15, every stripe is on nearly every node. Sealing by default depends on it.
- Are a tenth of the disks now named when they are slow, and what do they cost?
- Where is the sixty users' p95 now, and has the search's tail gone?

Eight of the machines would answer whether a flood of jobs is fair where each node has its own disk, so that is a small run of its own.

## The third run

The order was 87f1d1dc, then 0.3.0, then 37bb2a44, on the same machines. Each cell has every job's seconds, in order, and a semicolon parts the two builds. All but the searches and the mix were checked in patches, and the worst error was 6.1e-7.

| 2^33 samples | 0.3.0 | Now | Gain, by medians |
|---|---|---|---|
| Voltages, the first job | 6.76 | 4.70; 4.35 | 1.5 |
| Later ones | 5.10, 5.68, 5.16, 4.88 | 4.55, 4.00, 3.93, 3.77, 3.49; 3.72, 3.50, 3.30 | 1.4, where 2 is wanted |
| DM 500 | 11.19, 9.75, 10.08 | 10.50, 7.64, 7.93 | 1.3, where 1.6 is wanted |
| A profile | 2.52, 2.49, 2.58, 1.86 | 1.76, 1.27, 1.43, 1.34; 1.65, 1.58, 1.29 | 1.75 |
| A tenth hogged | 5.32, 5.99, 6.80 | 4.21, 4.36, 4.24, 4.41 | 1.4 |
| Seven nodes' disks at 100 MiB/s, with the edge series kept | | 5.94, 5.13, 5.23, 4.88, 5.41 | 1.4 times the quiet job |
| The second copy sent | | 7.80, 6.92, 7.75 | |
| 2^28 samples | 1.83, 1.38, 1.28, 1.26 | 1.07, 1.04, 1.04, 0.84 | 1.3 |
| 2^30, packed on three nodes, a long sweep | | 4.19, 4.26, 2.48 | it took 2.4 in the second run |

**Fifteen machines flattered the gain.** They gave 1.9 at both DMs. On 75 the bytes are as modelled, but the job takes 3.7 s where the model gives 2.9. Jobs also got steadily quicker over the first six. Neither is explained, and nor are the two slow packed jobs.

**The slow disks were still not named** after 40 s and five jobs, though the build had the verdict on throughput.

**Sealed 9+3, with no spare** (37bb2a44). The seal of 16 GiB and its proof took 4.4 s.

| | Seconds | Over two copies |
|---|---|---|
| Voltages with `--placement stay`, so with no cache | 6.93, 5.86 | 1.6 |
| Then by default: the job that fills the caches, and later ones | 7.62; 4.16, 4.07, 3.79 | 2.0; 1.1 |
| The second copy sent | 8.68, 7.54 | 1.1 |
| A profile | 1.83, 1.70, 1.73 | 1.2 |
| A node just killed: `stay`; a profile | 6.51, 5.22; 1.59 | as with none dead, but caches may have spared it the decoding |

The aims were 1.3 for voltages and 1.1 for a profile, so sealing stays on request. The commit that makes it the default is in `not-taken/`.

**Sixty users**, once, with no hog and no crash: in bursts the p50 was 0.96 s and the p95 4.13, and full load gave 27,560 jobs an hour. The second run's p95 was 4.3 with both, so it has hardly moved.
The two slowest jobs were of 2^28 hashed samples, planned as `cache` on 8 nodes, whose `decimate` took 2.4 and 3.1 s where 0.05 was predicted. At full load, jobs of 2^30 were spread on only 4 nodes and took 43 s.
The p99 of acknowledgements there was 10 s, against 2.8 in the second run.

**The search** took 45 and 48 s, where it had taken 11 to 17, and sent 126 GB.

**A flood on eight machines** with their own disks (37bb2a44). A job of 50 million samples took 0.54 s alone, and 0.49 afterwards. Beside 90 like it, three medians of seven were 0.84, 1.00 and 0.83: 1.6 to 1.9 times, where 1.5 is wanted.
So the shared disk was not the whole cause. The flood's rate fell from 2.75 jobs a second to between 1.7 and 2.1, while the other user ran about 0.7. Only the first two jobs were checked by the reference.
