# Keeping a core through a read

This follows [Folds in a whole job](folds-in-a-job.md). Jobs fold 2^28 samples of two polarisations on 8 cores and 4 nodes, from tmpfs, and times are seconds from submit to commit.

## The problem

A fold took 1.2 s where its kernels alone took 0.75, and its profile was flat. What showed the cause was the profile's samples counted in each 40 ms: in mid-job the nodes used 6 of
the 8 cores, though every node had tasks waiting (it now shows about 7). At each read of 1 MiB, which is 5 ms of arithmetic, a task gave its core to another. So threads were
always being woken, and 24 tasks shared the caches in place of 8.

## What each change gained

Variants ran in turn in one cluster, switched by a file that the nodes read. These are medians of three to five jobs, and single jobs move by 10% or more.

| | Quiet: DM 10, 512 channels | Quiet: 71, 512 | Busy: 71, 512 |
|---|---|---|---|
| Before | 1.52 | 1.47 | 1.03 |
| Only reads of 8 MiB | | | 1.01 |
| Only keeping the core | 1.23 | 1.27 | |
| Both (reads of 4 MiB on the quiet machine) | 1.13 | 1.11 | 0.93 |
| Keeping the core, and one transform of 2^18 in place of a split | 1.06 | | |

**Keeping the core was tried twice before, and dropped,** since a node's tasks then end further apart. They still do, and the last 0.1 s of a stage is half idle. But those
trials looked at the time spent switching threads, and at when tasks ended, and not at the cores' idle time.

A task waits for a read for up to 2 ms and 2 ns a byte, and then lends its core. After a read that took a quarter of that, it lends at once, until one is quick again. It also
lends to any task that is due sooner, so deadlines are served as before.

**One long transform had been priced while 24 tasks shared the caches.** In memory it took 6.6 ns at 2^18, where the model said 10.6, and the splits were priced well. The model's second knee
moved from 2 MB to 8.

| Smaller changes | Processor time, by profile |
|---|---|
| The decimator's sums by fused multiply-adds, four taps at a time. With eight, the compiler spilled them | its stage took 1.5 ns a sample, and now 1.0 to 1.2 |
| A kernel for the four products of results without finer channels | 480 ms to 130, of 5,700 |
| Within a piece of the phase a bin has one of two numbers of frames, so runs need no division; their cells are fetched together | about 170 ms to 80 at 512 channels, at different DMs |
| Packed samples are decoded by one store of the right size for each byte | not timed alone |

## Whole jobs

On the quiet machine with 256-bit kernels, the builds before and after ran in turn three times, with three timed jobs each time. The later one has that day's other changes too.

| Job | Before | After |
|---|---|---|
| DM 10, 512 channels | 1.24 (1.13-1.51) | 0.95 (0.84-1.12) |
| DM 71, 512 | 1.29 (1.13-1.54) | 1.14 (0.94-1.24) |
| DM 71, 64 | 1.53 (1.32-1.89) | 1.29 (1.18-1.63) |
| DM 71, 4,096 | 1.59 (1.41-1.65) | 1.38 (1.14-1.59) |
| Real 2-bit samples, one polarisation | 0.92 (0.74-0.98) | 0.66 (0.62-0.74) |
| 2^27 of 64 MHz, 256 channels | 0.65 (0.61-0.70) | 0.45 (0.41-0.47) |
| The same with `--sk` | 0.70 (0.63-0.79) | 0.56 (0.51-0.60) |
| The same in one channel | 0.99 (0.90-1.13) | 0.85 (0.77-0.90) |
| That with `--sk` | 2.20 (2.04-2.57) | 2.23 (2.09-2.36) |
| Its voltages | 1.43 (1.32-2.39) | 1.52 (1.39-1.69) |
| **DM 71, 512, from a real disk** | 1.17 (1.13-1.43) | **1.31** (1.13-1.51) |

**The last row looked like a loss,** since a disk's reads are real waits. But with both ways switched in one cluster on that kind of disk, the new took 1.39 and 1.33 s against 1.55 and 1.50,
and on the busy machine's disk they tied, at 1.07 and 1.05. So from a disk neither a gain nor a loss is shown. No slow disk was tried.

The lead on DSPSR rose less than these: from 2.1 to 2.2 in the folds' mean, and from 2.8 to 3.4 in the filterbanks'. Those are separate runs on the busy machine.

## Tried and left out

| Idea | Result |
|---|---|
| Only giving cores to tasks that have begun before new ones | 1.17 against 1.23, where keeping the core gave 1.14 |
| Not locking a task to its thread, or not lowering its priority | 1.22 each, against 1.18, while another program had one of the cores |
| Remembering slow reads for the node, not the task | 1.51 and 1.38 from a disk, against 1.39 and 1.33 |
| That, with reads that start at 1 MiB and grow two or four times | from 4% quicker to 2% slower from a disk, and 6 to 9% quicker from tmpfs, in four jobs each. Worth more runs |
| Fewer tasks than the planner's 32 | 8 tasks gained 1% at DM 71 with 512 channels, and lost 7% on the quiet machine. With 64 channels they gained 1 to 15%, and 17% at DM 500. The price of the tail is unchanged, and still supposes that tasks which start together end together |
| Other layouts for voltages, from 256 x 2,048 to 1,024 x 4,096 | none was steadily quicker than the model's |

## What is left

**Folds.** Kernels are now 85% of a job's processor time. Fetching sub-bands from memory is 14%, at 6 GB/s a core, and crossing lanes at the end of each transform 10%. No other kernel passes 5%.
At DM 10, 2.5 times DSPSR's speed is 0.56 s, and the kernels alone take 0.54. One transform visits the level-3 cache five times, and crossing
lanes only as each channel needs its rows might save two. That was not built.

**Voltages gained nothing that a whole job shows.** I expected to find the checks wasteful. But in memory, of 21 ns a sample at a sweep of 2^25, the seal's 1.5 is the first read of the series, and
with the writes and reads of the filtered series and the claiming of tiles, 4.6 is waiting for memory. Weighted sums are 1.8 and packing 1.8. In a local job the cipher is 12%, waking threads 10%, and
new pages for the files 12 to 30%.

**The filter of `--sk`** takes 12 ns a sample, and runs twice. The second run cannot be skipped for the edge series, since a blank spreads an unnotched carrier to the band's edge. A notch
touches few of a transform's bins, so a pruned transform that makes only what is subtracted is the next thing to try.
