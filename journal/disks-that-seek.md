# Disks that seek

**Problem.** The observatory's disks spin, and every read was a mebibyte with its checksums elsewhere in the file: two seeks for 5 ms of data. A job of voltages read its input 3.3 times.

All figures are from a model of one head (`bench/spinning`, and the prototype that it came from): 200 MB/s, 8 ms a seek, 30 ms a sync. **No real spinning disk was tried.**
They are seconds of a head for each GB, on eight disks with 64 MiB each, and cold. Seals and rebuilds are 9+3 on 14 disks. Most are single runs, and those marked † had only three cores for all the nodes.

| | Fold | Voltages | Seal | Rebuild |
|---|---|---|---|---|
| f4416be1 | 19.8†, 20.0, 21.9 | 102, 103, 114† | 50.9† | 196† |
| Whole pieces, in the page cache | 17.2† | 55†, in a plan with few files | | |
| And [one sync](one-sync.md), fewer probes, and the new prices | 12.1 | 48.2, 49.8 | | |
| And patience with a busy disk | 8.8, 8.8 | 47.9, 48.7 | | |
| And results written whole | 8.6, 9.0 | 47.9, 48.3 | 30.8† | |
| And a seal's links synced together | | | 26.5†, 26.7† | 87.8† |
| And a decoding that keeps its sources | | | 26.2†, 26.0† | 75.5†, 82.5† |
| At the end, with the edge series stored too | 8.1 to 11.1, of 6 | 45.2, 49.5 | | |
| Target | 11 | 50 | 25 | 80 |

The fold took 0.8 to 1.0 s against 2.0, and voltages 3.3 to 3.5 against 7.1 to 8.2. With three cores voltages cost 53 to 61: a head that is often idle writes each file out in several parts.
The seal misses by 1. Its data alone takes 14, and its parity's syncs and its manifest's 5. About 3 more are small writes of the index, which the model sends to the platter at once and a kernel would gather. Reading each linked file's footer costs 1.
A rebuild reads nine members and writes one, which with their seeks is 65 of its 76 to 83.

| Cold voltages, 4+2 | Seconds | Head |
|---|---|---|
| With its spare, so read as if unsealed | 3.34, 3.53 | 45.2, 49.5 |
| With no spare | 3.27, 3.37 | 45.4, 45.8 |
| With no spare, and a node down | 3.91, 3.93 | 46.8, 47.4 |

The last is 1.14 times as long, which is eight heads' work on seven.

## Where pieces are kept

The prototype kept them in the node's own memory. But the main job needs 512 MiB a node, twice what the buffers may have, and the rest of the budget belongs to tiles.
The page cache costs no budget, gives way by itself, and keeps hot recordings between jobs. Seals and rebuilds gained with no change to their 512 KiB windows. Every read still checks its pages.
Its danger is a cache that is too small, where each 32 KiB could load 8 MiB. So an extent is loaded again only once half of its bytes have been wanted since, which bounds the waste at about three times.

## Telling the kinds apart

The kernel calls most virtual disks rotational, so a segment times its own reads. It counts only the time since the last operation ended, or a quick disk with a queue would look slow. Until four reads it guesses from its syncs.
This machine's virtual disk was found quick in 12 trials of 12, with four segments busy on it. There, in two noisy runs each against 0.4.0, voltages took 4.5 and 4.6 s against 4.2 and 4.6.
Exports took 1.0 and 1.25 against 0.95 and 0.93, but the unchanged client's processor time rose by more, so that was taken for noise.

## Small reads

| Beside | f4416be1: p50, p95 in ms | Now |
|---|---|---|
| Voltages | 89, 238 | 5, 58 |
| A fold | 27, 99 | 9 to 29, and the worst of about ten 70 to 113 |

Beside a fold the worst was at first 125: the page waited for one extent, and its checksum for the next. Both are now asked for together.

## Wrong guesses

- **That whole pieces would be read once.** A fold read 1.7 to 1.9 times its input. Eight tasks queue 400 ms at one head, so reads timed out at 200 ms and had the other copy loaded too. Jobs now wait 2 s where disks spin.
- **That a rebuild would read nine members.** It read 11.2, since each window chose its sources afresh.
- **That the queue's old rule for lower classes would hold.** With one long read at a time, a job took every turn. A test of a repair among 29 long reads found that.
- **That writing results whole would gain much.** It saved 70 seeks a GB of 840, which is within the noise. It stays because a real drive's cache is less perfect than the model's.

## Probes, the scrubber and the planner

A spinning disk's probe takes 37 ms, which was always "doubtful", so it was repeated every second. Idle heads were 5% busy, and are now 1.3%. A probe is compared only with probes, since peers that were timed by removals had sound disks named slow.
The scrubber reads a piece in one pass, which by arithmetic takes it from 22% of a full disk's head to 13%. The rest is the data itself, once in six days.

The planner learnt its rates from tasks, whose reads and writes now end in caches. It takes them from the segments' own long reads instead, and adds two seeks a file and four syncs a job.
It predicted 1.2 s for 8.2, and 0.8 for 2.0. Now it predicts 5.0 for 3.4, and 1.4 for 0.9. It is half too high because it counts every reading of the input, and prices writes as reads.
