# Benchmarks that look like real use

**Problem.** The benchmarks ran one kind of job: voltages at a sweep of 2^20, which is DM 2. The mixed load set its arrivals from the capacity
that it had just measured, so two builds never got the same traffic. Its floor counted a method's bytes, and left out the processors.

## Checking a profile of any length

The reference needs 16 bytes a sample for a whole stream, so profiles of long signals were checked by another method, or not at all.

| Option, by arithmetic | Why not, or why |
|---|---|
| One fine channel, over all time | It still transforms every input sample. |
| A second job with sub-integrations, checked in one and summed | The limit of 2^28 values leaves 2^30 samples in each at 2^37, and it checks a different job. |
| **A few phase bins of one channel, through every turn** | One short transform a turn, and every turn is seen. At Vela's period and 512 channels that is about a hundredth of the samples. |

Only the third was built. It is exact because a fine channel's window is smooth: the test holds it to 2e-7 of the whole reference, and it finds an error of 1e-4 in every seventh value.
It saves little when a channel's own sweep is near the period, and does not compare stored weights. Power with no window depends on the band edge, and so has no patches.

## The roofline

It is the longest of wire, disk and processor time for sub-bands, with the second copy sent or computed, whichever is quicker. The processors' rate is that of the bank's own
kernels in cache, so it shows the cost of everything else, and says nothing of the kernels themselves. The first disk probe wrote fresh pages of tmpfs, and a job then
beat its roofline (0.72 times). The probe now takes the better of two rounds.

## The mixed load

A seed fixes signals, requests and arrivals, and the rate is given. The set of requests is finite, three a signal, so that each can be checked once by the reference
and timed alone. Drawing a new request for every arrival would be more varied, but a client could not check them as fast as a cluster answers.

## Hogs

Four spinning threads on two cores should leave a program that uses both a third. Linux shares a core between sessions first, and spreads a session's weight over all its cores,
so `hog --cpu 4` left 0.44 to 0.87 of each core. Moving all but one core's worth of threads into sessions of their own left 0.47 and 0.81, since the rest still shared
the caller's busy session. With every thread moved it left 0.27, 0.33, 0.35 and 0.49, on a machine that was itself very busy.

## DSPSR at its best

The first guess was that loading and saving FFTW's wisdom would do. The saved file showed estimated, unaligned plans with no AVX codelet. So the script has FFTW
measure its plans, and passes `-Z simd`, without which even measured plans used no AVX.

## A tiny job by the command

Alternating runs of 25 on 8 cores of a machine at a load average over 50, so only rough. Milliseconds, as median (least):

| | 0.2.0 | With the withdrawal check |
|---|---|---|
| `version` | 34 (25) | 38 (22) |
| `info` | 51 (35) | 58 (47) |
| A job of 2^16 samples | 105 (67) | 101 (81) |
| Of that, submit to commit | 48 (27) | 42 (27) |
| Its planning; its commit | 13; 10 | 17; 10 |

A third is spent before `main`, spread over hundreds of packages; the largest are etcd's and Prometheus's registration of metrics. Starting with
`GOMAXPROCS=1` or `GOGC=off` changed nothing that could be told from the noise (69 ms plain; 66, 70, and 66 with both).
