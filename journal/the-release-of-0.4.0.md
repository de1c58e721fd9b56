# The release of 0.4.0

## The lost branch

The first 0.4.0 was on a branch, d98026a0, that never reached main. Its commits were gone, and all that we had was a summary of it. So each fix that the summary names was reproduced and made again.

| The summary's words | Now |
|---|---|
| `accept-loss` decodes by pages, and waits for absent disks after a restore; damaged copies mend each other; writes beneath an unmounted disk fail | Made again |
| Resumes skip no unreadable rows or pages; a label's drop takes nothing that an old export left out | Made again |
| No second catalog from a mere call; an open ingest's memory | Made again |
| Pulsed carriers, series beside bright carriers, wild 16-bit samples, bursts among sparks | Made again |
| Open there: a dropped result that lent its label; an extra file in lost+found after a restore; a response's embargo; a killed export of series | Fixed. The embargo is not mended on clusters that were upgraded already |
| A hung member's port; members on full disks; the queue's bytes; slow neighbours | **Missing.** Those words are all that we know, and we did not try to reproduce them |
| About 42 finds by its testers | **Unknown**, but for those above. Many were caused by that branch's own fixes |

## The checks

Every script that runs `cluster init` was given [`catalog create`](bugs/334-second-catalog-in-the-first-hour.md#scripts-that-predate-the-fix). None ran on the last commit.

| Scripts | Commit | Kept | The others |
|---|---|---|---|
| Bugs 323 to 339 | e08ca8ba | 22 of 23 | 327 stops when its old command is refused. A model tester judged the promise kept as strictly. |
| Earlier bugs of rank 1 | e08ca8ba | 120 of 124, two of them on a rerun with what they needed | Two outlasted the 110 s that we allowed their rerun. One can't tell on a disk this quick, and one is refused for stating no feeds. Both of those were so on f4416be1. |
| Earlier bugs of ranks 2 and 3, but for 210 | 7d2a87f8 | 216 of 224 | See below. |

- `par-refused-near-leap` is BROKEN, and `archive-at-position-zero` is refused, because their ephemerides have no `UNITS`. Model testers judged the first script at fault.
- `rebalance_misjudges_spares` is BROKEN: the nodes end 12% apart, where the command says 3%. f4416be1 gave the same in three runs of three here, though it was kept on another machine. We did not trace it.
- One stops at the refusal of its old command, and one is refused for stating no feeds.
- Three could not tell: `segment_number_taken`, `replaced_member_keeps_catalog` and `original_does_not_heal_earlier_version`.

Seven model testers and checkers, who wrote none of the fixes, tried to break them. Their finds are in the files that begin `testing-the-`, in [changed tests](changed-tests.md) and in [the storm](storm-of-handshakes.md).
Two of the testers' own fixes had faults, which a later tester and CI found. No tester saw the last changes: the refusal of a range of DMs, linking back under a file's own name, a withdrawn machine's claim, the overlap of slivers, and two tests' waits.

## The main job's cost

f4416be1 and 8c3b869b ran in turn, five times each, on 32 cores that ran nothing else. Each figure is the median of five checked jobs on new data.

    chirpdb bench --nodes 4 --log2 27 --repeats 5 --under /dev/shm

| | Seconds | Processor seconds of the whole command, the median |
|---|---|---|
| f4416be1 | 0.264, 0.273, 0.253, 0.241, 0.247 | 129.4 |
| 0.4.0 | 0.263, 0.272, 0.247, 0.245, 0.246 | 127.8 |

There is no difference beyond the scatter. Python's ingest is about 12% slower, for its checksums.
