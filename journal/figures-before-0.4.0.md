# Figures from the making of 0.4.0

These are the comparisons with earlier releases, the missed aims, and the runs whose commit or command was not kept. "Now" is the commit that a section names,
or else some build between 0.2.0 and 0.4.0. `docs/performance.md` has the current figures.

## Seventy-five machines

Commit 59d2b3bc, on virtual machines of two cores and 8 GiB, with 300 segments, and a client of eight cores. **Their links are slow and uneven**: about 200 MB/s,
through tunnels that use the same two cores.

    chirpdb --cluster D bench --log2 33 --signal even --warmups 0 [--dm 500] [--output profile --channels 512]

These are the seconds from submit to durable commit for 2^33 8-bit samples of a 400 MHz band: the median, the range and the number of jobs. Both versions ran in turn on the same machines.
Each result was compared with the reference in patches, to 4.6e-7 or better, or 6.6e-3 with `--bits 8`. A row is voltages at DM 71 unless it says otherwise.

| Job | Now | Version 0.3.0 | Wire bytes a sample, now |
|---|---|---|---|
| Voltages | 4.1 (3.8-5.0) of 6 | 5.0 (5.0-5.4) of 3 | 1.4 |
| The first job after the nodes start | 4.8, 4.9 | 7.9 | 1.7 |
| At DM 500 | 8.0 (7.8-8.3) of 3 | 12.0 (10.5-16.4) of 3 | 5.7 |
| A profile of 512 channels | 1.2 (1.1-2.2) of 7 | 2.3 (1.8-2.3) of 4 | 0.1 |
| With the second copy sent | 7.4, 7.4 | | |
| A tenth of the nodes at triple load | 4.9 (4.8-5.5) of 3 | 6.8, 7.0 | |
| **A tenth of the nodes with disks of 100 MiB/s** | **8.6 (7.7-10.4) of 4** | | 2.9 |
| Every node's disks at 600 MB/s | 4.8, 4.9 | 6.7, 8.0 | |
| The same, with `--bits 8` | 4.0 (3.9-4.5) of 3 | | 1.2 |

**Voltages are far from the roofline**, which on such machines is about 0.6 s at DM 71 and 2.3 s at DM 500. The wire, disks and arithmetic all take the same two cores.
At DM 71 a job's cores compute for 45% of the time, are preempted for 30%, wait for input for 12%, and have no task for 13%. A recording's first job stores no voltages until all of the input has been read once, so slow disks delay all of it.

Skew costs little. A signal of 2^30 samples on three segments, with a sweep of a quarter of its length, took 2.4 s, and 3.3 s by transposes.

    chirpdb --cluster D bench grid --log2 30 --codings 8bit --sweeps 0.25 --layouts hashed --jobs voltages --plans transpose

Crashes and long recordings were last timed at commit 73ec1df. Voltages that took 6.2 to 7.8 s with no fault took 7.0 and 8.1 s with a node killed, and 8.5 s with one paused. Those were not compared with the reference.
A recording of 2^37 2-bit samples was stored from a pipe in 117 s. It repeats one block, so each profile could be compared with that block's, and they agreed to 1.4e-7.

| A profile at DM 71 | Seconds |
|---|---|
| One channel | 37.1 |
| 512 channels | 27.6 |
| The same again, with a node killed after about 15 s | 21.1 |

### Sixty users

    chirpdb --cluster D bench mixed --no-reference --signals 2 --layouts hashed,even --sweeps 0.25 --rate 0.6 --for 40s --burst 30s --workers 32 --phases bursts:90s,full:30s

The same machines ran jobs of 2^26 to 2^30 samples, with a tenth of the nodes at triple load, and one node killed during the bursts. Each version ran once, with the same 62 arrivals, so that p95 is the fourth worst job.
Results were compared with the same job's result alone, but not with the reference. No job failed, and no live node was counted as down.

| | Now | Version 0.3.0 |
|---|---|---|
| Bursts: p50, p95 and worst seconds | 1.3, **4.3**, 6.3 | 1.6, 5.9, 7.9 |
| Full load: p50 and p95 seconds | 2.8, 13.8 | 2.7, 19.9 |
| Jobs an hour at full load | 27,000 | 24,400 |
| p99 seconds of reads, `list` and acknowledgements: bursts | 0.53, 0.98, 1.9 | 0.42, 0.76, 3.1 |
| Full load | 0.81, 1.1, 2.8 | 0.84, 1.2, 1.8 |

### Ingest

With version 0.2.0, twenty-six such machines each ran `chirpdb ingest` on a 1 GiB file, again and again. Together they stored 910 GB at
**2.35 GB/s** (1.9 to 2.8 in each half minute), until the disks were 98% full and ingest was refused.

## Three hundred machines

Virtual machines of one core, with the same kind of links, and the catalog on six of them. They share hosts, but the probe was no slower among 300 than among 16. Each figure is from one run.

    chirpdb bench stream --log2 28 --users NODES/8 --signals S --warmup 25s --for 30s

| Nodes, and signals S | 16, 1 | 300, 10 |
|---|---|---|
| Seconds until all serve, from a start together | 3 | 15 |
| Jobs an hour for each core | 122 | **99** |
| A job's seconds, p50 and p95 | 3.7, 6.0 | 4.3, 5.7 |
| Its planning and its commit, p50 ms | 71, 40 | **840, 480** |

**Among 300, a core does 81% of the work that it does among 16.** The run on 16 was of a somewhat earlier build, which may flatter that. With one change fewer, 300 gave 109 on three signals and 74 on nineteen.
The limit is the catalog's leader, whose one core is full at about nine jobs a second, while the other nodes are a third idle.

A node was killed in one stream, and the catalog's leader in another. No other node was taken for dead, and commits were back at their usual rate within about 15 s.
In the first, other work on the leader's machine held up commits for 8 s. The remedy has been tried only on one machine.

This version has not run on more, nor has a mix of jobs run on 300. Version 0.2.0 ran on 1,000, with the catalog on a machine of eight cores. By transposes it did 36 such jobs an hour for each core on 16 nodes, 29 on 300 and 22 on 1,000.
This version does 37 by transposes on 16.

## How to read the rest

Every figure below, unless it says otherwise, is from one machine: nodes are processes, the network is loopback, and files are on tmpfs unless a
row says otherwise. Each section names one of two kinds of machine, both AMD EPYC with 32 virtual cores and 125 GiB.

| Machine | Kernels | What else ran | How far to trust it |
|---|---|---|---|
| **Quiet** | 256-bit | Nothing, but the host was shared | Repeats differ by up to 30%. Compare only within a table. |
| **Busy** | 512-bit | Other work, at load averages up to 370 | Errors and counts hold. Times are rough, and mostly too long. |

A job's time runs from submit to durable commit, with two copies. Its input is one stream of complex 8-bit samples,
and unless a row says otherwise its DM sweeps 2^20 of them. `chirpdb bench` checks each result against the float64 reference.

## Folds and filterbanks beside DSPSR

**Busy** machine, 4 nodes. The input is 2^28 samples of two polarisations across 400 MHz, and a profile has 1,024 bins
and four products. ChirpDB's time is the whole command's. DSPSR's leaves out its start-up. They ran in turn, and these are all three runs, in seconds.
They followed an untimed run, whose result passed `chirpdb bench check`. A lead is the ratio of the medians.

    taskset -c 0-3 bench/dspsr/run.py 'fold-*' --chirpdb bin/chirpdb OLD/chirpdb    # commit 5b5a839b, on 4 cores

| Fold: DM, channels | DSPSR | ChirpDB | Lead | Version 0.3.0's lead |
|---|---|---|---|---|
| 10, 512 | 2.42 2.65 2.78 | 1.16 1.26 1.42 | 2.1 | 1.6 |
| 71, 512 | 3.22 3.62 3.88 | 1.20 1.38 1.40 | 2.6 | 1.9 |
| 500, 512 | 5.59 5.71 6.09 | 1.88 1.91 1.97 | 3.0 | 2.4 |
| 10, 64 | 3.60 3.63 3.87 | 1.41 1.49 1.65 | 2.4 | 1.8 |
| 71, 64 | 5.06 5.19 5.56 | 1.95 1.95 2.04 | 2.7 | 2.2 |
| 500, 64 | 7.78 7.82 7.88 | 2.32 2.40 2.65 | 3.3 | 2.8 |
| **geometric mean** | | | **2.65** | **2.06** |

The other jobs were last timed with version 0.3.0, on 8 cores. Its six folds led there by 2.2, and by 1.7 with 256-bit kernels.

| Job, DM, channels | DSPSR | Version 0.3.0 | Lead | 256-bit kernels | Lead |
|---|---|---|---|---|---|
| filterbank, 10, 512 | 2.13 2.16 2.17 | 0.94 1.00 1.25 | 2.2 | 1.12 1.28 1.48 | 1.7 |
| filterbank, 71, 512 | 2.37 3.44 3.50 | 0.95 0.97 1.15 | 3.5 | 1.23 1.28 1.48 | 2.7 |
| filterbank, 500, 512 | 4.18 4.91 4.93 | 1.11 1.15 1.19 | 4.2 | 1.50 1.51 1.64 | 3.2 |
| filterbank, 10, 64 | 2.72 2.75 2.99 | 1.01 1.13 1.14 | 2.4 | 1.40 1.44 1.49 | 1.9 |
| filterbank, 71, 64 | 4.48 4.86 5.09 | 1.19 1.38 1.41 | 3.5 | 1.63 1.72 1.75 | 2.8 |
| filterbank, 500, 64 | 9.05 9.66 10.15 | 1.60 1.70 1.79 | 5.7 | 2.12 2.31 2.39 | 4.2 |
| **geometric mean of the filterbanks** | | | **3.4** | | **2.6** |
| fold, 71, 16 | 5.26 5.64 6.32 | 1.73 1.77 1.98 | 3.2 | 2.28 2.46 2.50 | 2.3 |
| fold, 71, 4,096 | 2.44 2.58 2.67 | 1.34 1.35 1.38 | 1.9 | 1.55 1.64 1.66 | 1.6 |
| fold, 71, 512: a millisecond pulsar by polyco | 2.09 2.35 2.54 | 1.10 1.22 1.49 | 1.9 | 1.45 1.48 1.68 | 1.6 |
| fold, 71, 512: recorded in 64 channels | 1.44 1.59 1.74 | 0.62 0.73 0.86 | 2.2 | 0.97 0.97 1.10 | 1.6 |
| fold, 71, 512: one polarisation | 0.87 0.94 1.00 | 0.48 0.50 0.52 | 1.9 | 0.65 0.71 0.76 | 1.3 |
| fold, 10, 512: an octave of band | 2.90 3.09 3.26 | 1.11 1.23 1.23 | 2.5 | 1.40 1.56 1.93 | 2.0 |
| fold, 71, 512: one polarisation of real 2-bit samples | 1.07 1.09 1.10 | 0.60 0.64 0.66 | 1.7 | 0.82 0.83 0.83 | 1.3 |

The lead is least at short sweeps with many channels, where DSPSR's blocks fit a cache. For the last seven rows, DSPSR's `-x` was chosen on 2^27 samples.
The kernels alone take 5.3 to 12 ns a sample in the six folds, which is about two thirds of their time.

## Dedispersion beside FFTW-MPI

**Quiet** machine, 16 cores: 4 pinned nodes, or 16 MPI ranks, on pages that had been used before. The peer also writes two synced copies, of 8 bytes a sample to our 6, but doesn't
pass them between processes or checksum them. Its transform is circular, so ours have `--edges wrap`. The programs ran in turn, and each of our results was checked in patches, to 5.5e-7 or better.

    make build
    taskset -c 0-15 bin/chirpdb bench --nodes 4 --pin --under /dev/shm --edges wrap --log2 28
    taskset -c 0-15 bench/fftwmpi/run.sh 28
    taskset -c 0,1 bin/chirpdb hog --cpu 4 &    # for the last row, with kernel.sched_autogroup_enabled=0

Seconds at DM 71, as the median, the range and the number of jobs. Ours are of commit 621a2fa9, and follow an untimed job.

| Samples | ChirpDB | Version 0.3.0 | FFTW-MPI | Times faster than it |
|---|---|---|---|---|
| 2^28 | 0.74 (0.60-0.88) of 9 | 0.92 (0.89-1.16) of 9 | 2.09 (1.76-2.54) of 9 | 2.8 |
| 2^30 | 2.39 (2.31-2.98) of 3 | | 8.23 (8.10-8.53) of 3 | 3.4 |
| 2^28, two cores at triple load | 0.68 (0.68-0.71) of 3, just after 0.60 with none | | 5.37, 5.54 | 8.0 |
| 2^28 on 4 cores of the **busy** machine, so with 512-bit kernels; commit 5b5a839b | 1.98 (1.67-2.46) of 9 | 3.72 (3.03-5.57) of 9 | 5.50 (5.20-6.25) of 9 | 2.8 |

**Where we lose.** The aim of 3 times is missed at 2^28. On 16 quiet cores with 512-bit vectors, FFTW-MPI takes only 1.45 s, and version 0.3.0 led by 1.2 to 1.5. This version has not been timed there.
Where a virtual machine gives free pages back to its host, a job on tmpfs can take twice as long, for the new pages of its result.

### A short job

**Busy** machine, 4 nodes, a real disk: `dedisperse NAME --dm 0.01` on 2^16 samples. Milliseconds, as medians of 30 runs in shuffled order, in each of three rounds.
The aim of half of version 0.2.0's time is missed.

| | Now | Version 0.2.0 |
|---|---|---|
| The whole command | 77, 67, 80 | 102, 90, 118 |
| Its processor time | 34, 31, 30 | 47, 44, 43 |
| From Python, once connected | 51, 50, 50 | 70, 64, 60 |
| From SQL, once connected | 49, 48, 52 | 65, 63, 60 |
| Starting the program (`chirpdb version`; one round of 60) | 20 | 34 |
| Submit to commit, over seven fresh clusters: the first job, the second, and later ones | 70, 56, 51 | 88, 75, 56 |

A program that runs many short jobs should keep one client, and so start and connect only once.

## Interference

**Quiet** machine, 8 cores, 4 nodes. The input is 2^27 samples in two polarisations of 64 MHz, from `generate --dm 30 --carrier 2 --mains 20`. Seconds, as the median and range of nine jobs, with only their own checks.

| Job | `--zap-by` | Without | With `--sk` | It adds |
|---|---|---|---|---|
| Profile, 256 channels, DM 30 | frames | 0.45 (0.41-0.47) | 0.56 (0.51-0.60) | 26% |
| Profile, 1 channel, DM 30 | filter | 0.85 (0.77-0.90) | 2.23 (2.09-2.36) | 163% |
| Voltages, DM 300 | filter | 1.52 (1.39-1.69) | 2.59 (2.41-2.96) | 71% |

**The filter misses the aim of 25%.** It transforms each notched sample forwards and back, once for the band's edge and again for the sub-bands.

`--sk` reads the input once more. A channel with a carrier of over four times its noise takes 5 to 9 ns a sample more. In a simulation it brought a signal-to-noise of 54 back from 1 to 50, and left a clean recording's unchanged: see the journal.

## Accuracy

Relative L2 error against float64, over every sample of 2^26 of noise: `chirpdb bench --verify --log2 26 --dm 10`, with AVX-512 kernels.
`chirpdb verify` measures it for any result.

| Further options | Error | Promise |
|---|---|---|
| `--method subbands` | 4.4e-7 | 2e-6 |
| `--method transpose` | 4.6e-7 | 2e-6 |
| `--samples 67108859 --edges wrap --method subbands`, a prime length | 4.3e-7 | 2e-6 |
| `--output filterbank --channels 512` | 2.0e-7 | 4e-6 |
| `--output profile --channels 512` | 1.4e-7 | 4e-6 |

The sub-bands' worst error in 2,200 small random jobs was 7.7e-7 for voltages and 1.2e-6 for fine channels.

## Memory

**Busy** machine, 4 nodes, one job each: `chirpdb --cluster D bench --log2 27 --method M`. These are the peaks of the nodes' anonymous memory (`RssAnon`), in MiB.

| `--memory` | Sub-bands | Transposes |
|---|---|---|
| 512MiB | 387-488 | 578-631 |
| 1GiB | 390-448 | 897-965 |

## Long recordings

Three nodes on a **busy** machine, with manifests of true size whose entries all name 32 real files of 8 MiB: 400 MHz in two polarisations, at DM 71.
Each fold ran for its first 9 s. The heap is the most that Go allowed itself, which is about twice what was in use.

| Samples in a stream | 2^37 | 2^40 | 2^42 |
|---|---|---|---|
| Pieces | 65,536 | 524,288 | 2,097,152 |
| Tasks of a fold with one channel | 282,206 | 1,458,138 | 5,197,024 |
| Seconds to plan it | 0.9 | 2.3 | 4.2 |
| MiB of heap on the node with most | 126 | 324 | 383 |
| MiB in use to commit voltages, measured apart | 18 | 160 | 335 |

| 50 ms of a recording, the least seconds of 9 commands | Of 0.17 s | Of an hour, in 686,645 pieces |
|---|---|---|
| A job, to 256 channels | 0.47 | 0.48 |
| `export` | 0.37 | 0.34 |
| `plot` | 0.90 | 0.83 |

## Ingest, export and dumps

**Busy** machine, 4 nodes on one disk, 1 GiB of 8-bit samples. Medians of five runs, with files synced.

| Command | Seconds | The client's processor seconds | Its memory, MiB |
|---|---|---|---|
| `export` to `.dada` | 1.15 | 2.4 | 316 |
| `dump` | 1.27 | 1.8 | 175 |
| `ingest` | 2.24 | 3.4 | 334 |
| `load` | 1.65 | 1.7 | 317 |

From Python, `dump` takes 2.7 s and `load` 2.2 s. On 8 **quiet** cores and tmpfs, by `bench/python/paths.py` at commit 5b5a839b, 1 GiB of complex64 voltages takes 0.57 s to export and 0.93 s to ingest from Python.
Where a virtual machine gives free pages back to its host, that export is slower. On 4 busy cores and a real disk, `bench --log2 27 --edges wrap --bits 8` takes 0.7 to 1.0 s.

## Daily work and SQL

**Busy** machine, 3 nodes, single runs, in seconds. A scan has 2^17 samples, and the catalog about 250 names.

| | Command | SQL | Python |
|---|---|---|---|
| Find by source | 0.032 | 0.022 | 0.010 |
| The cluster's status | 0.032 | 0.003 | 0.008 |
| Dedisperse 10 scans together | 0.25 | 0.17 | 0.21 |
| Dedisperse 200 | 4.0 | 3.0 | 3.0 |
| List those jobs | 0.039 | 0.028 | 0.019 |
| Drop their results | 0.39 | 1.8 | 0.59 |

On 2^28 samples and 4 nodes, the ten strongest millisecond bins of `power()` take 0.20 s through psycopg, `stats()` 0.23 s, and `SELECT 1` 1.5 ms (medians of five).
With long bins, `power()` takes 2 to 4 ns of processor time a sample, whether there is one channel or 16,384. Each row that a scan returns costs a further 500 to 800 ns
for one column, and about 1,500 for all. Among a million versions of 50,001 names, counting `signals` takes 0.23 s, and searching their descriptions 2.9 s.
`plot --kind dm` takes 4.7 s for 1,024 DMs of 15,456 samples. The mean power of 2^26 samples takes 0.7 to 1.5 s through numpy, dask or xarray alike.

## The planner

`chirpdb bench grid` sets the planner's choice against each forced plan, over three jobs on one signal. These are with 2^28 samples on the 75 machines.
The same plan, forced, differed from the planner's by up to 18%.

| Signal | Job | The choice | Seconds | Over the best forced plan |
|---|---|---|---|---|
| Even | Voltages | stay | 1.03 | 1.09 |
| Even | A fold | stay | 0.27 | 1.03 |
| Packed | Voltages | rebalance | 1.47 | 1.34: a rebalance before the first job |
| Packed | A fold | stay | 0.99 | 1.78: the same; 1.12 over the best spread |

Twenty jobs by four users on a packed signal took 33.7 s, against 33.2 s for one move and twenty even jobs.
On one **busy** machine with capped links, a packed signal with hogs that began in mid-job took 1.9 times the best forced plan.

## What `bench mixed` runs

**A busy cluster.** `bench mixed` draws signals from ten real receivers, with 1 to 4,096 channels, prime lengths and Zipf popularity. Its requests have
every output and edge, with some `fft`, `filter` and chains. It checks and times each alone, and then runs the phases that `--help` lists, beside reads,
listings and ingests. Each later result is compared with a part of the checked one. The same flags give the same arrivals, so one client can drive two builds.
Version 0.2.0's fine channels are compared with its other method's, and the run stops at a job that only one of them can do, unless `--no-reference` is given.

The default signals take 21 GiB, with their second copies, and the largest result 16 GiB until it is checked. To make machines unequal, run
`chirpdb hog --cpu N` on some: with N twice their cores, it leaves a node that uses them all a third. `bench hog` does so in mid-job.
