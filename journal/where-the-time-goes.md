# Where the time goes

## The questions for 75 machines

One machine can't hold the main job at full size beside its slow links, and it hides what the wire costs the processors. So, before any change for speed:

1. How far is a lone job of 2^33 samples from its limit, at DM 71 and 500, quiet and with a tenth of the machines hogged? In which stage, and is it work, a tail or waiting?
2. Does `bench mixed --crowd` show on separate machines the failure that sixty users' jobs showed, and at what rate? Later comparisons need that rate.
3. What breaks first as the rate rises past it?

The target is stated for 75 two-core machines, so no smaller cluster answers them.

## The first table: commit f4416be1

75 two-core machines with AVX-512 and 300 segments, and a client with eight cores, held for 30 minutes. This set was slow: a job that took 3.7 s on an earlier set took 5.1.
The machines differed too, from 185 to 460 million samples a second of the kernels, and from 88 to 229 MB/s of link. Their host stole 7 to 13% of their time.
The stages are from `bench stages`. The machines' time is from `/proc`, read ten times a second on each. The reference checked every lone job and the first crowd. The second crowd's results were compared with the same jobs' alone.

### The limit

`bench probe` ran on all the machines at once. Together they split 57.7 billion samples a second, made 24.0 billion of voltages or 39.4 of power, received 11.3 GB/s, and wrote 174 GB/s.
The limit is the best known plan at those rates (`bench/roofline.go`), with both copies computed. The wire uses the same cores, so its cost is added to the arithmetic, at the 12 processor seconds a GB that was measured on such machines before.

| 2^33 samples | Arithmetic | Bytes; their processor time; the links' time | Disks | Limit | Took | Over the limit |
|---|---|---|---|---|---|---|
| Voltages, DM 71 | 1.01 s | 5.0 GB; 0.40 s; 0.45 s | 0.59 s | 1.4 s | 5.08, 4.89, 5.62, 5.00; the first 6.76 | **3.6** |
| The same, with 7 machines at triple load | | | | 1.5 s | 5.45, 5.82, 5.61 | 3.7 |
| Voltages, DM 500 | 1.01 s | 35 GB; 2.8 s; 3.1 s | 0.59 s | 3.8 s | 11.66, 10.26 | **2.9** |
| A fold in 512 channels | 0.37 s | none | none | 0.37 s | 2.32, 2.02, 2.42 | **6.3** |

### A lone job

Each row is one job, in seconds since its submission. Splits and joins overlap. The machines' time is over the first nine tenths of the job.

| Job | Stage | Began | Half had finished | 90% | The last | Tail | Why the last were last |
|---|---|---|---|---|---|---|---|
| DM 71, 5.00 s | edge, on one node | 0.27 | | | 0.59 | | All joins wait for it. It has 23 ms of arithmetic, and otherwise fetches and queues. |
| | split | 0.28 | 3.34 | 4.38 | 4.46 | 0.08 | More work: 34 tasks against 31. They were the quicker machines. |
| | join | 0.59 | 4.06 | 4.50 | 4.94 | 0.44 | No more work, and no slower arithmetic. Their tasks were preempted for 18% of their time, against 15. |
| | commit | 4.94 | | | 5.00 | | |
| Hogged, 5.61 s | split | 0.20 | 4.08 | 4.82 | 5.17 | 0.35 | More work: 38 tasks against 32, which waited longer for rows. |
| | join | 0.42 | 4.80 | 5.14 | 5.52 | 0.38 | More work: 37 tasks against 30. They had taken the hogged machines' share. |
| DM 500, 10.26 s | split | 0.15 | 3.29 | 8.28 | 9.22 | 0.94 | |
| | join | 0.85 | 8.36 | 9.67 | 10.21 | 0.54 | Waiting for others: joins spend 40% of their time fetching series. |
| Fold, 2.42 s | detect | 0.11 | 1.16 | 1.31 | 1.98 | 0.67 | The same work and arithmetic, but longer reads and more preemption. |
| | reduce | 1.98 | 2.24 | 2.33 | 2.39 | 0.06 | It waits for every detection, and then fetches for 84% of its time. |

| The machines' time | ChirpDB: its own code | Its system calls | Tunnels | Stolen by the host | The rest of the kernel, and hogs | Waiting for a disk | Idle |
|---|---|---|---|---|---|---|---|
| DM 71 | 55% | 7% | 5% | 8% | 6% | 1% | 18% |
| Hogged | 49% | 7% | 7% | 8% | 13% | 1% | 15% |
| DM 500 | 34% | 10% | 11% | 13% | 11% | 0% | 21% |
| Fold | 38% | 4% | 3% | 6% | 4% | 1% | 45% |

What the idle cores waited for, as the job of 5.00 s counted it: no task for 53 core-seconds, rows for 22, series for 8 and syncs for 4. Its arithmetic took 350, and was preempted for 163. The disks were busy for 29% of the time.

**A lone job's machines are busy, so it needs less work.** Its tail is a tenth of it. The tasks' arithmetic takes 350 core-seconds where the kernels alone need 152, and half of either is the second copy. At DM 500 the bytes cost more than the arithmetic.
A fold is different: it waits, for a tail and then for a barrier.

### The crowd

    chirpdb --cluster D bench mixed --crowd --seed 101 --log2 26,30,33 --rate 0.8 --burst 16s --for 20s --phases bursts:96s,full:40s --workers 24
    chirpdb --cluster D bench mixed --crowd --seed 102 --log2 26,30,33 --rate 0.6 --burst 24s --for 20s --phases bursts:120s --no-reference

The seven machines whose numbers end in 7 were at triple load for the middle half of the bursts. No fault was done. No job failed or was refused, and none was wrong. Each column is one run.

| | 0.8 jobs a second | 0.6 | 24 jobs kept going |
|---|---|---|---|
| Jobs | 77 | 72 | 70 |
| A job: p50, p95, the slowest | 11.7, 60.7, 75.8 | 7.7, 44.7, 110.1 | 12.5, 40.5, 82.0 |
| The slowest twentieth, when run again alone | 3.4 | 4.8 | 4.5 |
| Their time: awaiting admission | 31% | 14% | 23% |
| reading rows | 40% | 64% | 21% |
| queued on a node | 6% | 12% | 17% |
| arithmetic | 1% | 1% | 4% |
| The median job's nodes | 8 | 16 | 8 |
| Wire bytes a sample, as jobs count them | 3.4 | 5.4 | 3.2 |
| The machines' time: ChirpDB; tunnels; stolen; the rest; **idle** | 23, 7, 11, 12, **47%** | 19, 7, 12, 12, **51%** | 18, 5, 10, 8, **59%** |
| A read: p50, p99 (quiet: 0.05, 0.12) | 0.19, 14.5 | 0.11, 16.4 | 0.14, 1.5 |
| An acknowledgement: p50, p99 (quiet: 0.26, 0.53) | 0.76, 8.0 | 0.49, 3.7 | 0.74, 7.4 |
| Sound nodes that were seen as down | 1 | 0 | 1 |

The machines' time runs from the first submission to the last commit, so it includes the stragglers' ends. While each of the nine slowest jobs of a run waited, the machines were 30 to 69% idle.

**The crowd's machines mostly wait, so it needs another way to coordinate.** Half of the cluster stands idle while jobs take ten to seventy times as long as alone. The slowest were of three kinds:

1. **Many channels.** A fold of 296 channels took 110 s, against 1.7 alone. It ran on 4 nodes, and its tasks spent 98% of their time reading rows: 9.4 s each, for 98 ms of arithmetic. Even alone, one such job took 12.9 s and then 3.4 at another DM. During such a job, sound nodes were taken for silent.
2. **Held at admission, and then narrow.** Jobs of 2^30 samples waited 23 to 40 s to be admitted while the cluster was 35 to 44% idle, and then ran on 4 or 8 nodes. One of 2^33 waited 58 s. Earlier crowds, of smaller jobs, did not wait there. We did not trace what the admitter lacked.
3. **A filter on one node.** It took 82 s, against 4.5 alone, and did not widen when the others had ended.

### What we got wrong, and what is left

- We meant the second crowd to have sizes up to 2^29. With a large recording in `--log2`, the benchmark drew them up to 2^30 whatever was asked. That is mended, and the command above says what ran.
- So both crowds are heavier than the one that had a p95 of 11 s, whose slowest jobs took 1.3 s alone. The rate that gives that p95 is still unknown. Try `--log2 26,29,33 --rate 0.6` first.
- We expected the processors to be the first limit as the rate rose. They were never more than about half used.
- The reference took eight minutes of eight cores for 34 kinds of job, while the cluster stood idle. For comparisons in turn, check one run by the reference and the rest with `--no-reference`.
- Nodes warned of 76 missing files of one packed recording, in the seconds when its job made others seem silent. Its results were right. Third copies were still being made, so we guess that reads fell back on ones that did not exist yet.

[The second table](two-schedulers-on-75-machines.md) has the same crowd after the wide cache and the pool, and what the admitter had lacked.
