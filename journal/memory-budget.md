# Keeping a node within its memory budget

A node that spilled held 1.25 to 1.5 times `--memory`. All figures are from 4 nodes on 8 cores of a shared, busy machine,
with segments in `/dev/shm`, and `bench --log2 28 --sweep 26` unless another job is named.

## The first guess was mostly wrong

Samples of `memory.InUse()` had never passed the budget, so we blamed holes in the first-fit arena. Giving holes back
hardly helped. A build that recorded the peak inside `Get`, by caller, showed 617 to 644 MiB really in use of 512: the
samples had missed the peaks. A task borrowed its node's own tiles in place, which pinned every local set until it ended.
The next task spilled those sets, counted them as gone, and took its memory beside them. Sets being sent did the same, briefly.

| Step, each on top of the last | Peak MiB of buffers resident, of 512 |
|---|---|
| Before | 636 (one node); about 660-690 with the heap |
| "Give back the holes between buffers when they pass the budget" | 634-658 |
| "Copy a crowded node's own tiles rather than lend them" | 540-592 |
| "Let a spill's senders finish before its room is used" | 528-538 |

- The arena tracks 2 MiB chunks, since a huge page is resident whole. It sheds only when it would pass both the budget and
  the recent peak of use, so an ingest larger than a small budget does not fault its pages in for every batch.
- Tiles are copied only once they fill half of their room, so a job with plenty of memory copies nothing.
- The wait for senders ends at 100 ms: a paused peer must not stop this node's tasks.

## Before and after

Peak `RssAnon` of the four nodes, sampled every 50 ms, and the median seconds of each run (some runs have only a time).

| Case | MiB before | after | Seconds before | after |
|---|---|---|---|---|
| 512 MiB, spilling | 675-728 | 562-574 | 1.60, 1.61, 1.85, 1.70 | 1.80, 1.72, 1.83, 1.74 |
| 2 GiB, nearly full | 1,830-1,929 | 1,853-2,017 | 1.47, 1.23, 1.46, 1.38, 1.67 | 1.39, 1.34, 1.70, 1.45, 1.38 |
| 1 GiB, `mixed --for 10s --log2 24,26,28 --method transpose` | 1,259-1,269 | 1,114-1,132 | | |

A spilling job is about 5% slower. For one that nearly fills the budget no change shows through the noise, and the copies
cost it some 80 MiB. Under `mixed`, ingest and reads have buffers outside the budget.

`VmHWM` misleads on tmpfs: it counts result files while they are mapped, which added 100 to 400 MiB.

## Idle

Four minutes after the spilling job a node was at 54 to 57 MiB resident, before and after these changes, and at 60 to 61
after `mixed`. Nothing needed mending. A catalog member is another process: about 72 MiB after the job and 90 to 92 after
`mixed`, counting the program's pages again. Larger clusters, with more connections, were not measured after work.
