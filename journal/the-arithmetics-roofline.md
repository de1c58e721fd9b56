# The main job's arithmetic on a Xeon

On [75 machines](where-the-time-goes.md) a job's tasks computed for 350 core-seconds, where the probe's kernels needed 152. [Earlier tuning](the-main-jobs-cycles.md) was on Zen 5. These figures are from virtual Emerald Rapids cores, on a busy machine.

## The roofline

This core starts two 512-bit operations a cycle, where Zen 5 starts four. The operations are [counted ones](polyphase-bank.md#against-the-roofline), with an estimate for packing and the checks, and we take 2.6 GHz.

| For each sample of one copy, with its checks | Operations | Their limit, ns | Bytes through memory | Measured in memory, ns |
|---|---|---|---|---|
| Split | 9.5 | 1.8 | 10 | 3.7 |
| Join | 25 | 4.8 | 28 | 8.3 |

Go has no prefetch, so a core's 10 GB/s add 3.8 ns to those 6.6. **That is 10.4 ns, and we take 12.** The probe keeps its data in cache, and neither packs nor checks, so its figure can't be reached.
In a real job's profile 30% is the operating system, mostly tmpfs and waking threads. No function of ours has over 6%.

## What each change gained alone

Variants took turns in one process, seven times. These are the least times, which repeat to about 2%.

| A split, in ns, by its step | 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|
| Before: each batch's lines are claimed by stores | 3.81 | 4.36 | 5.41 | 6.45 |
| Nothing is fetched | 3.57 | 4.79 | 6.26 | 7.59 |
| A granule of each series is cleared | 3.72 | 4.10 | 5.09 | 6.75 |
| **It is fetched by loads** | 3.26 | 3.71 | 4.78 | 6.21 |
| Two granules are | 3.37 | 3.89 | 5.64 | 6.94 |
| Four | 3.44 | 4.24 | 6.08 | 7.86 |

On Zen 5, claiming a granule at once had lost 2 to 4%, and loads were not tried. A new page that is first read faults twice, so a split writes to each page first, for about 0.05 ns.
The table also shows that a split slows with its step four times as fast as was declared. The search for a cut knows that.

| Other changes | Gain |
|---|---|
| One twin of a whole stream leaves the checks to the other | They were 11% of its profile. Not timed. |
| Tables skip the taper where it is 0 or 1 | The tables were 5% of a crowd's arithmetic, and the taper a fifth of that. Not timed. |
| [No splits of padding](overlaps.md#padding) | 29% of the splitting, at a sweep of 0.4 |
| [Digests from the ingest](kept-edge-series.md#later-made-at-ingest-and-for-every-cut) | 0.7 ns, and a read |

`BenchmarkJob` at a sweep of 2^25, as separate programs in turn, took 14.7, 15.7 and 15.4 ns, against 16.3, 15.2 and 17.3 for version 0.4.0.

## What gained nothing

| Change | A join's time |
|---|---|
| A filtered block's place is not cleared first | 2 to 3% less at short steps, and 3% more at 1,024. Zen 5 gains by the clearing. |
| Series are not fetched before they are opened, or before they are joined | Within 2%: the wait only moves. |
| They are fetched two or four batches at a time | The same |
| Rounds of 2 to 5 MB, to stay nearer the core | 10 to 25% more, for their overlap |

A round can't fit the level-2 cache: at a sweep of 2^25 its overlap alone takes about a megabyte.

What is left is a few percent each, by the profile: one set of multipliers for both polarisations, a check of the packed result in place of packing it twice, and no sums in the twin that does not check.

## Whole jobs: the targets are missed

These have all the changes of [the overlaps](overlaps.md) too, and the cheaper calls between nodes. They are 2^29 samples on 7 two-core nodes with links of 1,600 Mbit/s, in turn: medians of three, in seconds. Every result was checked.

| | f4416be1 | After |
|---|---|---|
| DM 71 | 2.43, 2.60; 2.09 | 2.44, 2.50; 2.29 while it was profiled |
| DM 500 | 4.30, with 5.4 wire bytes a sample | 4.40, with 5.0 |

**So a lone job is no quicker,** where 1.4 times was wanted. At DM 71 the cores are full: about 62% arithmetic, and 31% preempted. The roofline leaves 13% of the first to gain.
At DM 500 the sweep is half of that signal. The links stand idle while it is split, and then the cores wait for them for 45% of the job. Only another order of tasks can overlap the two.

On two cores, FFTW-MPI stored 2^26 samples in 3.20 s. Three nodes took 0.95 and 0.95 s, and with f4416be1 1.17 and 1.05. That is a lead of 3.4, against 2.9, where 4 was wanted. Sixteen cores were not timed.

One crowd of 45 nodes ran with the overlaps, slivers, padding and digests, and one without. Its p95 was 8.5 s against 5.8, and it sent 9.1 bytes a sample against 10.0. The first run spent 2.5 times as long zeroing new pages.
It came just after a test that had used much memory, and its splits still read new pages before writing them. We mended the second cause, and did not run the pair again.
