# Finding the bottlenecks on separate machines

Sixteen two-core virtual machines, whose traffic goes through tunnels on the same cores; 2^30 8-bit samples, a sweep of
2^20, evenly stored. A plain all-to-all gave about 219 MB/s into each. Times are of warm jobs, one to four runs each.

| Step | How it was found | Transposes (s) | Blocks (s) |
|---|---|---|---|
| Baseline | | 11.5 | 6.1 to 7.7 |
| Direct I/O, and 16 holders asked at once | 48% of a node's profile was `write` into the page cache. A virtual machine pays about 1.8 s to touch a fresh GB: `dd` with fsync ran at 240 to 350 MB/s, and with `O_DIRECT` at 1.7 to 4.6 GB/s. | 8.8 | 4.6 to 4.8 |
| Two more slots a node | 22 to 38% idle in the storing stage. Blocks took 4.8 to 4.9 s with 3 slots, 4.5 to 4.6 with 6 and 4.2 to 4.5 with 10. | 8.7 to 9.0 | 4.1 to 4.5 |
| The second copy computed, not sent ([second-copy](second-copy.md)) | A wire byte costs about 5 ns of CPU, so the mirror's 8 cost more than the arithmetic. | 7.6 | 2.3 to 2.4 |

What is left is CPU: 30% user, 40% system and 15% stolen, the last two mostly the tunnel.

## Wrong guesses

- **That disks were slow.** The design's 200 to 310 MB/s of synced writes was the page cache's cost, not the disk's.
- **That computing a block twice would gain little here.** A sum of CPU costs said 86 ns a sample against 100. It gave
  2.5 s against 4.5, since the tail of large transfers to one random node went too.
- **That finer tasks are free.** One plan with 2,048 tasks a stage took 3.35 s over the rows, against 2.5 s with 1,024.
  The model's costs of a request and a tile were raised 2.5 times.

A cluster's first job takes about 2 s longer, faulting in its buffers, so the pool keeps idle memory for two to four
minutes. That is at odds with a small idle node, and the jobs' p95 was put first.

## Seventy-five nodes, on one busy machine

More than 17 machines could not be had, so `bench/namespaces.sh` put 75 nodes behind links of 200 Mbit/s on one machine,
which had a load average of 100 to 160 on 32 cores. The times say little: a 2^27 blocks job that moved one byte a sample
still took 2.4 to 3.6 s, all of it waiting for processors. Transposes took 7 to 37 s against a floor of 2.3 s. It did show
two things.

- **Evictions fed on congestion.** Complaints of a slow holder added up over a stage, so on uniformly congested links
  healthy nodes were evicted, and 179 of 1,088 tasks redone in one job. A holder must now also have four times the others'
  mean of complaints. Jobs on that machine still redid up to 68 of 576 tasks afterwards, perhaps rightly, as its nodes were
  starved unevenly.
- **Fewer requests in flight did not help.** On 16 nodes behind 100 Mbit/s, 2^25 took 5.7 and 6.1 s with 16 holders asked
  at once, and 5.4 and 6.8 s with one. TCP timed out about 300 times a node either way.

Packed on 3 of 300 segments with paired mirrors, blocks took 3.5 and 6.3 s, and the naive plan 15.3 s.

## The same on a quiet machine

With the machine to itself and the eviction rule mended, the picture changed: at 2^28, transposes took 1.1 to 1.35 times
the floor when even, and 1.09 and 1.18 times when packed (4.9 to 7.6 s against 4.4, and 9.1 and 9.9 s against 8.4). So most of the sixfold
loss above was the busy machine, and the guess that wide exchanges collapse was wrong at this size. Two jobs in six still
evicted a holder, redoing 18 and 9 of 1,088 tasks.

One loss was real. Packed blocks with a forced spread over 32 nodes was predicted at 2.8 s and took 7.9 and 8.9 s, moving 2.9
bytes a sample out of six slow links. The next job moved 0.6 and took 2.2 s, presumably because the holders kept most tasks.
With computed copies and slow links, idle nodes seem to steal tasks that are dearer to move than to wait for. See
[measured-scheduling](measured-scheduling.md).

## Fifty-eight to seventy-five real machines

Two cores each; the probe's median was 184, 165 and 170 MB/s at 58, 74 and 75. The first transposes at 2^30 on 58 took 4.3 to
6.2 s against a floor of 2.6. The first guess was waiting: stalls of a second in the timelines looked like TCP's timeouts, and the
node's own profile showed under a quarter of the machine. Sampling `/proc/stat` on all machines five times a second said
otherwise: 27% user, 46% system, 20% stolen, 4% idle. The kernel counted 14 timeouts in 4 million segments. So the rest was the tunnel's
work, and the thing to cut was packets.

| Step | How it was found | Transposes (s) | Blocks (s) |
|---|---|---|---|
| 58 machines | | 4.3 to 6.2 | 1.1 to 1.4 |
| Several tasks' tiles in one request ([couriers](couriers-and-lines.md)) | Fitting three stages' times gave 1 ms of a core for each request | 3.9 to 5.1 | |
| Fewer second attempts ([slow-holders](slow-holders.md)), on 74 | Timelines had two wasted attempts a node in every stage | 3.1 to 5.8 | 1.0 to 1.95 |
| One connection for a peer's small calls ([lines](couriers-and-lines.md)), and the planner's later changes, on 75 | The slow jobs were those whose driver had not driven lately | 2.9 to 3.1 | 0.93 to 1.2 |

Transposes at 2^30 stay at 1.39 times the floor. The probe uses both cores for the tunnel alone, and a job must also encrypt and transform.
Each barrier idles the machines for about 0.15 s, which hardly counts at 2^33: that reaches 1.04.

Before 2^33 was run there, the largest job had been 4.5e9 samples on one machine: 58 s by blocks, and 74 s by transposes.

**Packed signals.** A holder that only sends went at 290 to 330 MB/s, twice the all-to-all rate that the planner learns. So the planner
thought that 8 nodes, and once 4, could keep up with six holders of float32 rows. Forced widths of 8, 16, 32 and 64 took 10.1, 7.2, 6.5 and
7.1 s, and the choice 9.9 to 16.4. Halving the price of one-way traffic would be wrong on real duplex links. Instead a plan gets half the
credit for what it would save if holders did send that fast. It then chose 16, and took 8.5 to 9.8 s, on other holders than the forced runs, one of them a catalog member.
That is at the floor, but only 3.3 times faster than naive, where 5 was wanted; the best forced width gave 4.7.

**Scattered mirrors stay the default.** The same packed signal took 1.46 s with them, and 3.46 s with paired ones.

**Hogs on a tenth** cost transposes 1.30, against a target of 1.15. The planner kept all 75 nodes. The likely cause is that every task
waits for the hogged nodes' tiles, which are not late enough to be remade. It was not traced.

**Overload.** `bench mixed --log2 26,28 --load 3 --for 30s` finished 5.2 jobs a second, all checked, with none refused and three sampled nodes at 0.8 to
1.1 GB of a budget of 4.2. It had measured capacity as 2.0, in 10 s with 8 jobs at once, so that was too low and the load less than threefold.
On 16 machines a true overload, with a queue of over a minute, also finished more than the measured capacity (4.7 against 3.7).
For the usual sizes 8 and 37 jobs at once gave the same capacity (3.0 to 3.3, and 3.15 with hogs).

**The grid on 74 and 75 machines.** Times are the mean of three jobs, and forced plans are given over the choice. The 2^26 rows predate the single connection and the planner's last changes.

| Case | Choice | Seconds | Predicted over actual | Forced plans |
|---|---|---|---|---|
| 2^26 even blocks | stay | 0.35 | 0.60 | spread 74: 0.86, 32: 0.91, 16: 1.26, 8: 1.62 |
| 2^26 even transposes | spread 64 | 0.67 | 0.88 | spread 32: 0.86, 74: 0.91, 16: 1.28, 8: 2.04 |
| 2^26 paired blocks | rebalance | 0.63 | 0.74 | spread 16: 1.07, 32: 1.08, 74: 1.27; stay 1.65 |
| 2^26 paired transposes | rebalance | 0.81 | 1.00 | spread 32: 0.86, 74: 0.91, 16: 1.10; stay 2.17 |
| 2^28 even blocks | stay | 0.52 | 0.73 | spread 75: 0.95, 32: 1.51, 16: 2.09 |
| 2^28 even fold | stay | 0.38 | 0.79 | spread 75: 1.02, 32: 1.10, 16: 1.55 |
| 2^28 paired blocks | stay, then rebalance | 1.08 | 0.98 | **rebalance 0.71**; spread 32: 1.21, 75: 1.43; stay 1.66 |
| 2^28 paired fold | stay | 0.81 | 0.79 | **rebalance 0.68**; spread 32 and 16: 0.90 |

**Hogs just after planning**, on 16 machines: eight DMs of 2^27 float32 samples on two nodes and their mirrors, with hogs on the other twelve from 0.3 s.
The choice took 3.55, 3.24 and 3.46 s, a forced stay 3.24, 3.23 and 3.17, and a forced spread 3.52, 3.53 and 3.00. But the case was badly chosen: a spread
did not pay even when quiet (3.58 s against 3.26), and the jobs ended on the holders. A move that pays and then stops paying has been shown only on one machine
([planner-grid](planner-grid.md)).
