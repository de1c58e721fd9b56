# The figures that 0.3.0 gave for 75 machines

"Now" is commit 73ec1df.


Virtual machines of two cores (AVX-512) and 8 GiB, with 300 segments, and a client of eight cores. **Their links are slow and uneven**, and go
through tunnels that use the same two cores. The probe gave 125 to 213 MB/s into each (median 151) and 1.3 to 4.2 GB/s of synced
writes, and their processors differed by up to 2.8 times.

    chirpdb --cluster D bench --log2 33 --signal even [--dm 500] [--output profile --channels 512]

Seconds from submit to durable commit for 2^33 8-bit samples of a 400 MHz band: the median, the range and the number of jobs. Both versions ran on the same machines
within an hour. Each result was compared with the reference in patches, to 4.2e-7 or better, except version 0.2.0's profiles.

| Job | Now | Version 0.2.0 | Times faster | Roofline | Wire bytes a sample |
|---|---|---|---|---|---|
| Voltages, DM 71 | 6.6 (5.5-9.4) of 10 | 20.2 (19.0-27.4) of 3 | 3.1 | 0.7 | 0.8 |
| Voltages, DM 500 | 13.1 (11.9-19.7) of 7 | 22.8 (22.1-22.9) of 3 | 1.7 | 3.1 | 4.9 |
| A profile of 512 channels, DM 71 | 2.4 (2.3-2.5) of 4 | 10.6 (9.1-10.9) of 3 | 4.4 | 0.25 | 0.4 |
| The same, DM 500 | 2.5 (2.4-2.9) of 4 | 15.2 (14.8-15.3) of 3 | 6.1 | 0.25 | 0.4 |

On another 75 such machines, with the same checks, voltages took 5.4, 5.6 and 5.8 s at DM 71, and 13.7 and 14.1 s at DM 500.

**Voltages are far from the roofline.** Here the wire, disks and arithmetic all take the same two cores, and the probe's times for them add up to 1.6 s at DM 71 and 4.3 s at DM 500.
A task spends about a quarter of its time waiting for memory and a fifth on checks and packing, and a job waits for the slowest machine.

**Fresh pages are slow on these machines,** so a node [keeps some ready](operations.md). A node's first job is left out above: without those it took 10 to 13 s at DM 71, and 23 s at DM 500.

The rest are voltages at DM 71, on another 75 such machines, and each figure is one job. They were timed, and not compared with the reference. Nodes were lost a third to two thirds of the way.

| Case | Seconds | With no fault |
|---|---|---|
| A node killed | 7.0, 8.1 | 6.2 to 7.8 |
| A node paused | 8.5 | |
| A tenth of the nodes at triple load, which leaves 93% of the processors | 8.0, 8.2, 8.3, 9.2 | 6.4 to 7.2 |
| A tenth with links of 50 MB/s | 6.8, 6.9, 7.0 | |
| **A tenth with disks of 100 MiB/s** | **12.2, 13.0, 13.7** | |
| **The same on other machines, where two of those held both copies of some rows** (checked) | **16.0, 16.2, 16.5** | 5.4 to 5.8 |
| By transposes, a node killed | 26.0 | 24.9, 26.3 |
| 2^32 samples packed on three pairs of nodes, with `--placement spread`: a holder killed | 16.9 | 15.4 |
| The same, where the planner took transposes: another node killed | 21.4 | 20.4 |

The first job on 2^33 samples with `--packed 3 --mirrors paired` took 22.2 s.

A recording of 2^37 2-bit samples was stored from a pipe in 117 s. It repeats one block, so each profile could be compared with that block's, and they agreed to 1.4e-7.

| A profile at DM 71 | Seconds |
|---|---|
| One channel | 37.1 |
| 512 channels | 27.6 |
| The same again, with a node killed after about 15 s | 21.1 |

## Sixty users

    chirpdb --cluster D bench mixed --no-reference --rate 0.6 --for 90s --burst 45s --workers 32 --phases steady:60s,bursts,flood:60s,full:40s

Each version had 75 machines of its own, at different times, and the same arrivals: 46 jobs of 2^26 to 2^30 samples in the steady phase, which is 38% of what version 0.2.0 can do, and 75 with bursts.
One run each, so a p95 is the third or fourth worst job, and moves by a third between runs. Results were compared with the same job's result alone, but not with the reference. No job failed.

| | Now | Version 0.2.0 |
|---|---|---|
| Steady: p50 and p95 seconds | 0.82, 2.4 | 2.2, 7.6 |
| Bursts of about 16 jobs, each with a burst of ingests | 1.7, 6.9 | 8.5, 34.5 |
| The same, with a tenth of the nodes at triple load and one killed in a burst, from another run | 1.8, 7.8 | |
| Steady, while another user keeps 70 jobs submitted | **1.8, 3.7** | |
| Jobs an hour at full load | 20,400 | 7,350 |
| p95 over a job's time alone, for 2^26, 2^28 and 2^30: steady | 3.8, 3.0, 1.8 | 12, 12, 3.3 |
| In bursts | 9.9, 8.7, 7.4 | 64, 62, 17 |
| p99 seconds of reads, `list` and acknowledgements: no jobs | 0.07, 0.07, 0.28 | 0.14, 0.55, 0.35 |
| Steady | 0.20, 0.39, 0.75 | 6.0, 12, 7.1 |
| Bursts | 0.42, 0.49, 1.1 | 7.5, 52, 11 |
| Beside the flood | 0.48, 0.80, 1.3 | |
| Full load | 0.87, 1.1, 1.9 | 1.9, 22, 4.1 |
| Healthy nodes taken for dead | 0 | all 75 |

**A flood doubles the others' median, and adds half to their p95.** Its own jobs, of 2^30 samples, end at about two a second.
On full machines the p99 of reads, `list` and acknowledgements is 7 to 16 times that on idle ones, mostly in waits for the catalog.

Without the sub-bands (`--method transpose --log2 26,28 --signals 2`), the p95 in bursts was 11.9 s against version 0.2.0's 16.6, and full load gave 10,100 jobs an hour against 7,600.
No node was taken for dead, and no task redone, in bursts or at full load with 1% of all packets lost, nor on 16 machines with an MTU of 1,500.
