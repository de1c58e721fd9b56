# The number of 0.5.0

## The question for 75 machines

1. Is the p95 of sixty users' jobs a third of f4416be1's, with a tenth of the machines hogged and one node lost at the peak? Is any size slower?
2. Is a lone job of 2^33 samples any slower?
3. Do the default seals cost the crowd more than a tenth?

One machine can't say. Its processors are full in every burst, and its bytes are cheap: the same build gave 0.6 there, and 0.45 and 0.19 on [machines](two-schedulers-on-75-machines.md). The target is stated for 75 machines of two cores.

## The runs

75 two-core machines with AVX2, and a client with eight cores, were held for an hour. The seven whose numbers end in 7 were at triple load throughout. Every run had a new cluster. The new build was 0312b8e7, whose
later changes are to spools, extracts, stale results and tests. The old one was f4416be1, with 714dcbac as its client. Nothing had been tuned to these seeds or this mix. [The manual](../docs/performance.md#a-crowd-of-jobs) has the command, and each size.

One node was killed at the first moment, 20 s or more into the load, at which six jobs were unfinished. That came later for the new build, in two runs only in the last burst, so fewer of its jobs followed the loss. No job failed in any run.

| Seed | p50: new, old | p95 | Ratio | Slowest | Tasks redone | Wire bytes a sample | Sound nodes seen down |
|---|---|---|---|---|---|---|---|
| 402 | 2.12, 4.13 | 7.01, 15.05 | 0.47 | 10.8, 38.2 | 11, 7 | 7.3, 5.3 | 0, 1 |
| 403 | 2.48, 9.72 | 5.55, 29.42 | 0.19 | 13.1, 35.4 | 19, 136 | 6.2, 6.1 | 0, 2 |
| 404 | 2.12, 5.66 | 6.77, 18.20 | 0.37 | 20.2, 37.1 | 32, 50 | 7.1, 7.2 | 0, 1 |

Those results were compared with a second run of each job. A p95 of 65 jobs is the fourth slowest.

**We ran a heavier crowd first:** seed 401, with 95 jobs at `--rate 0.9 --burst 15s`. The new build's p50 and p95 were 3.98 and 9.14 s, and the reference checked all 34 kinds of job. The old one's queue ran away, to 25.4 and 158 s.
That ratio would flatter, and only the old build lost a node, since the new one never had the ten unfinished jobs that we then waited for. So we lowered the rate.

| Beside the same hogs | New | Old |
|---|---|---|
| The first job on 2^33 samples, just after the ingest | 10.2 | 7.4 |
| The next four | 7.5, 6.3, 5.7, 5.7 | 6.3, 5.8, 5.2, 5.5 |

| Seed 404 with no node lost, one run each | p50 | p95 | An acknowledgement's p99 |
|---|---|---|---|
| As released | 1.88 | 6.09 | 1.17 |
| With the janitor's seals taken out | 2.22 | 5.04 | 1.47 |

## The answers

1. **The p95 is 0.19, 0.37 and 0.47 of f4416be1's, so a third is met in one run of three.** The ratio of the means is 0.31, and of the medians 0.37. No size is slower, and the p99 of reads and of acknowledgements is under half of what it was.
   What is left is jobs of 2^29 and 2^30 samples with long sweeps, which send their second copies and up to 14 bytes a sample, and the job of 2^33, which smaller ones pass. In the heavier crowd, half of the slowest jobs' paths were spent queued behind other tasks.
2. **A lone job is no quicker, and a little slower** in this one pair, which has the seal running beside it. The first job again sent its second copy, as it did [before](two-schedulers-on-75-machines.md#the-main-job-alone). That is still untraced.
3. **One pair can't show that seals cost under a tenth.** The p95 was a fifth higher with them, and the p50 a seventh lower.

## On one machine

`crowd.py` ran 223 jobs in 48 s on 93 nodes of a quiet EPYC, in turn with f4416be1, after a warm-up of each. Two results of each run were checked, and no job failed. The new build was 67d64ed9.

| Seed | p50: new, old | p95 | Ratio | Processor ns a sample | Wire bytes a sample |
|---|---|---|---|---|---|
| 62 | 2.50, 4.77 | 5.52, 13.03 | 0.42 | 108, 149 | 8.7, 7.0 |
| 63 | 2.02, 3.73 | 4.49, 8.69 | 0.52 | 107, 153 | 7.5, 8.1 |
| 64 | 1.88, 2.86 | 4.80, 7.00 | 0.69 | 110, 141 | 7.7, 6.6 |

The host held up the old build more in the first two pairs. A third is missed here, since bursts fill the processors and a sample costs only a quarter less. [Prices](price-of-work.md) and [kept rows](kept-rows.md) say what stops each gain.

The peers ran in turn on a quiet Xeon with AVX-512, with 3ccbf19c. FFTW's plans for 2^30 samples were not made in time.

| | Seconds |
|---|---|
| 2^28 samples on 16 cores: 0.5.0 | 0.72, 0.57, 0.65 |
| The first baseline, d6ddb73, with a slightly shorter sweep | 1.60, 2.09, 1.44 |
| FFTW-MPI | 2.71, 2.70, 2.06 |
| A fold at DM 71 on 4 cores: 0.5.0 | 1.83, 1.84, 1.98; 1.61, 1.73, 1.83 |
| f4416be1, between those | 1.92, 2.15, 2.66 |
| DSPSR, beside 0.5.0 | 3.12, 3.14, 4.42; 3.38, 3.45, 3.72 |
| At DM 500: 0.5.0; f4416be1; DSPSR beside 0.5.0 | 2.34, 2.45, 2.72; 1.93, 2.08, 2.22; 5.20, 5.76, 6.04 |

The fold at DM 500 was a sixth slower than f4416be1's, and DSPSR's own times rose by as much between those runs. We did not repeat it.
