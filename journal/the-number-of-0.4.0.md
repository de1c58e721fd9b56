# The number of 0.4.0

## The question for 75 machines

Is the p95 of sixty users' jobs half of 0.3.0's, with a tenth of the nodes hogged and one killed in a burst? Is any size or placement slower, and what does sealing cost?
One machine of 32 cores can't hold 75 nodes of two cores with their own disks and links, and the answer changes with the cluster's width:
the main job gained 1.9 times on 15 machines and 1.4 on 75. The same machines can say whether the search is back to its 11 to 17 s.

## The runs

Commits c9599387 and 16440544 ran in turn on the same 75 machines. Eight nodes each had `hog --cpu 4`, and one node was killed as the first burst was due.

    chirpdb --cluster D bench mixed --no-reference --no-alone --signals 3 --layouts hashed,even,paired --sweeps 0.25 --rate 0.6 --for 10s --burst 30s --workers 32 --phases bursts:90s

Each run had the same 73 jobs, and none failed. Results were compared with the same job's earlier result, not with the reference.
No run counted a task as redone, so the kill may have come just before the burst's tasks began.

| Seconds | 0.3.0 | 16440544 | The same, `--sealed`, one run |
|---|---|---|---|
| Jobs, p95 | 6.18, 7.41, 7.33 | 4.14, 3.57, 4.87 | 4.32 |
| Jobs, p50 | 1.64, 2.53, 1.88 | 1.30, 1.46, 1.67 | 1.30 |
| Reads, p99 | 0.39, 1.24, 0.79 | 0.96, 0.86, 3.91 | 0.89 |
| Acknowledgements, p99 | 1.4, 7.0, 4.9 | 26.3, 17.1, 14.6 | 5.6 |
| Calls that the client skipped | 0, 0, 0 | 49, 127, 11 | 0 |

| p95 of all runs' jobs | Jobs a run | 0.3.0 | 16440544 | Sealed |
|---|---|---|---|---|
| All | 73 | 7.07 | 4.31 | 4.31 |
| 2^26 | 46 | 4.86 | 3.19 | 3.57 |
| 2^28 | 15 | 7.25 | 4.63 | 3.54 |
| 2^30 | 12 | 12.84 | 4.87 | 5.15 |
| Even, the only ones sealed | 17 | 7.01 | 4.31 | 5.25 |
| Hashed | 41 | 7.41 | 4.17 | 3.34 |
| Packed, with paired mirrors | 15 | 4.83 | 4.44 | 3.90 |

**The p95 is 1.64 times better, not twice.** No size or placement is slower over the three runs, but in the first, jobs of 2^26 took 3.2 s against 2.6.

**Acknowledgements got much worse, and reads worse in two runs of three.** The likely cause is [fair shares](bugs/a-slow-cluster-taken-for-a-flood.md).
Their fix, 2ec4f665, came after these runs. Ingests that were held back left more of the machines to jobs, which may have flattered the gain.

The third pair went on to 15 s of full load: 18,000 and 21,600 jobs an hour, with a p95 of 25.0 and 16.5 s, and a p99 of acknowledgements of 5.7 and 13.5 s.
With no hogs, voltages of 2^33 samples took 5.0, 4.0 and 3.9 s, checked by the reference. Their search took 18.1 and 16.3 s, down from 45; its table was not verified.

## Questions for a second run

On twelve local nodes the fixes bring acknowledgements' p99 from 3.3 s back to about 0.3.0's 0.8. That machine never showed the 15 to 26 s, nor the slower reads, which need a catalog that shares two cores and a slow link with jobs.

1. Are reads and acknowledgements on 75 machines now no worse than 0.3.0's, and how much of the jobs' gain is left once ingests are no longer held back?
2. What does a kill cost that strikes running tasks? It now comes a second later.
3. What does the main job take with five racks named? That has never been run.

## The second run

Commits d4f27879 and c9599387 ran in turn on another 75 machines, each time as a new cluster, with the command above and d4f27879 as the client of both.
Both builds were slower than before. The machines differed, and the kill now struck running tasks, so the two runs' seconds can't be compared. One of the eight hogged nodes was among the catalog's first six.
Each pair of runs lost a different node, 0.3 s into the first burst. Every run redid 4 to 33 tasks, no call failed, and none was skipped.

| Seconds | 0.3.0 | d4f27879 | The same, `--sealed`, one run |
|---|---|---|---|
| Jobs, p95 | 10.37, 23.23, 10.59 | 5.64, 5.04, 5.47 | 4.76 |
| Jobs, p50 | 2.30, 6.75, 2.44 | 1.89, 1.67, 1.80 | 1.83 |
| Reads, p99 | 0.85, 2.55, 0.42 | 2.32, 0.43, 0.64 | 0.63 |
| Acknowledgements, p99 | 3.88, 6.48, 1.91 | 5.93, 1.69, 2.01 | 2.65 |

| p95 of each run | Jobs a run | 0.3.0 | d4f27879 | Sealed |
|---|---|---|---|---|
| 2^26 | 46 | 4.4, 13.2, 4.0 | 4.6, 3.4, 3.8 | 3.7 |
| 2^28 | 15 | 17.6, 22.4, 10.9 | 7.4, 5.1, 5.1 | 4.8 |
| 2^30 | 12 | 19.8, 29.7, 28.2 | 5.6, 5.7, 6.1 | 7.1 |
| Even, the only ones sealed | 17 | 17.6, 20.8, 9.0 | 5.6, 5.7, 5.5 | 6.2 |
| Hashed | 41 | 10.4, 23.2, 10.9 | 7.3, 4.1, 4.8 | 4.3 |
| Packed, with paired mirrors | 15 | 5.0, 12.4, 4.0 | 5.0, 5.4, 6.1 | 7.1 |

In a row of under 20 jobs, the p95 is the slowest job.

- **By medians the p95 is 1.94 times better, just short of twice.** The pairs gave 1.8, 4.6 and 1.9. In its second run 0.3.0 also counted a live node as down and chose transposes, so pooling the runs (19.5 against 5.4) would overstate the gain.
- **Packed recordings are no quicker, and by medians a tenth slower.** The slowest were folds of 2^30 samples by `cache` on 32 nodes, whose `detect` took 4 to 6 s where 0.6 was predicted. They probably wait for three pairs of nodes to fill the caches. Jobs of 2^26 gain little.
- **Reads and acknowledgements are back in 0.3.0's range.** Their medians are better, but two pairs of three are worse: one slightly, and one by 2.7 and 1.5 times. In that run, three jobs' commits took 3.5 to 5 s, for a cause that was not traced. Three runs can't tell the builds apart.
- The third pair's 15 s of full load gave 17,000 and 18,600 jobs an hour. The p95 was 28.0 and 20.4 s, reads' p99 0.83 and 1.05, and acknowledgements' 2.6 and 2.3.

With five racks named and no hogs, voltages of 2^33 samples at DM 71 took 13.3 (the first job), 12.7, 11.9 and 13.8 s in 0.3.0, and 6.7, 5.4, 5.6 and 5.3 now. All were checked by the reference.
That is 2.4 times as fast, in one turn each. The second copy is now computed in another rack, for 0.8 to 1.1 wire bytes a sample in place of 7.2.
