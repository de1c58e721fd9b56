# Why acknowledgements and reads waited longer than in 0.3.0

**Problem.** [On 75 machines](the-number-of-0.4.0.md), the p99 of acknowledgements rose from 1.4-7 s to 15-26, and that of reads from 0.4-1.2 s to 0.9-3.9.
The [first fix](bugs/a-slow-cluster-taken-for-a-flood.md), 2ec4f665, had not been timed.

## The mix on one machine

Twelve nodes, with 2 Gbit/s links and disks in memory, shared six cores with the client and one hog. Other work ran on the machine's other cores. One node was killed at the first burst.
The builds ran in turn, all with the client of 78f496e1. No call failed.

    chirpdb bench mixed --no-reference --no-alone --signals 3 --layouts hashed,even,paired --log2 22,24 --users 20 --rate 0.6 --for 10s --burst 16s --phases bursts:32s

| Seconds | Acknowledgements, p99 | An ingest's beginning, mean | Reads, p99 | Jobs, p95 |
|---|---|---|---|---|
| 0.3.0 | 0.77, 0.71, 0.89 | 0.08, 0.06, 0.09 | 0.26, 0.20, 0.26 | 3.8, 2.6, 3.6 |
| 16440544 | 3.27, 2.81, 3.65 | 0.68, 0.46, 0.61 | 0.25, 0.30, 0.26 | 3.0, 2.5, 3.6 |
| 78f496e1, which has the first fix | 1.15, 1.25, 1.03 | 0.26, 0.25, 0.20 | 0.28, 0.33, 0.33 | 3.1, 4.5, 2.7 |
| **f2496edc, which has the two below** | 0.95, 0.84, 0.88 | 0.12, 0.13, 0.13 | 0.34, 0.35, 0.30 | 4.4, 2.8, 3.5 |
| The same, twice more | 1.06, 0.92 | 0.13, 0.12 | 0.34, 0.37 | 4.0, 3.4 |

So fair shares were the main cause for acknowledgements. **Their p99 is still about a fifth worse than 0.3.0's here, and that of reads two fifths.**
The reads' large regression did not appear on this cluster, whose catalog stays quick.
Slowing the catalog's disks through FUSE overloaded even 0.3.0, whose reads then had a p99 of 10 s, and was given up.

## An ingest's beginning read back its own commit

Once notes were listed in the catalog, a beginning made four reads and two commits, one after another. In 0.3.0 it made one of each.
Three reads only fetched what it had just written. It now writes the note from the version in hand, on the same conditions, and reads again if one fails.
The second commit stays, since a writer must be registered before it writes the note's file. The fall in the table's second column is this change's alone.

## A reader's backlog never cleared

With over eight steps in hand a user got two at once, each for up to 1 s. The mix's readers ask for about 13 steps a second. So once steps took 200 ms, one stall began a line that only grew.
On a simulated clock, with random arrivals at that rate for 90 s and a stall of 2 s in every 30, the p99 wait for a turn was:

| Least window, and longest turn | Steps of 50 ms | 200 ms | 1 s | Others' median read beside a real flood of large reads, one run |
|---|---|---|---|---|
| 2 and 1 s, as after the first fix | 1.2 s | 28 s | 497 s | 106 ms |
| 8 and 1 s | 0.7 s | 0.7 s | 58 s | not run |
| 8 and 250 ms | 0 | 0 | 0.01 s | 210 ms |
| **2 and 100 ms** | 0 | 0 | 0 | 124 ms |

The last was taken. A larger step's turn lasts four times its prompt time: at a flat 100 ms, a read of 8 MiB would lapse before it was late, and so widen its window.

A user who keeps over eight reads waiting still gets less than one who keeps eight: 29 steps a second against 114, if each takes 70 ms. That remains a known issue.
A least window of eight would mend it, but doubled the others' wait beside a flood. A node can't tell a slow cluster from one that this user is slowing.

## What is left

Each suspect was taken out of a scratch build, for two runs of the mix. Runs differ by up to twice, so none is shown to be a cause, and none was changed.

| p99, in seconds | Acknowledgements | Reads |
|---|---|---|
| 0.3.0 again | 0.73, 0.77 | 0.25, 0.24 |
| No turns for reads, beginnings or closes | 1.10, 0.57 | 0.40, 0.17 |
| No warming of memory | 1.34, 1.18 | 0.52, 0.33 |
| Calls go to the catalog's leader, as in 0.3.0 | 0.72, 0.74 | 0.23, 0.21 |

The hop through a follower is the best lead. It spares a large cluster's leader, so twelve nodes can't decide it.
Warming shows in the two quiet seconds after the set-up: it was 47% of the nodes' profile, and reads and acknowledgements took two to three times as long as in 0.3.0. It runs at the priority of requests.

## Floods are still held

`held_up.py calm flood:checks:64 flood:reads:64 flood:ingests:64 flood:jobs:30` ran under its lighter load, on twelve nodes and the same six cores, for 6 s a case.
The builds ran in turn. No answer was wrong, and none of the others' calls failed. Times are the others' medians, in ms.

| Flood | Build | Read | Commit | Small job | The flood's answers |
|---|---|---|---|---|---|
| None | 0.3.0 | 15, 17, 16 | 16, 19, 19 | 51, 50, 45 | |
| | f2496edc | 15, 14, 16 | 19, 15, 19 | 38, 37, 42 | |
| Checks | 0.3.0 | 106, 148, 165 | 153, 193, 181 | 449, 478, 462 | 730, 603, 584 |
| | 16440544 | 22, 28, 23 | 35, 46, 40 | 83, 91, 74 | 286, 160, 211 |
| | f2496edc | 24, 23, 24 | 36, 31, 32 | 87, 81, 71 | 330, 270, 234 |
| Small ingests | 0.3.0 | 70, 93, 99 | 121, 146, 141 | 201, 321, 239 | 926, 687, 684 |
| | 16440544 | 17, 23, 22 | 22, 31, 30 | 66, 72, 94 | 168, 64, 64 |
| | f2496edc | 21, 22, 25 | 30, 36, 33 | 80, 71, 71 | 192, 147, 127 |
| Reads of 8 MiB | 0.3.0 | 307, 315, 294 | 347, 390, 441 | 628, 786, 653 | 341, 306, 328 |
| | 16440544 | 130, 161, 160 | 208, 199, 225 | 313, 390, 365 | 245, 236, 231 |
| | f2496edc | 136, 129, 141 | 205, 190, 215 | 330, 284, 444 | 266, 257, 236 |
| Jobs | 0.3.0 | 84, 158, 127 | 123, 240, 159 | 237, 492, 239 | 127, 132, 129 |
| | 16440544 | 117, 85, 152 | 166, 146, 233 | 582, 223, 434 | 136, 145, 135 |
| | f2496edc | 101, 78, 112 | 168, 169, 190 | 311, 321, 385 | 140, 143, 129 |

The fixes gave floods little or nothing back. Beside large reads the others' reads still take nine times as long. Beside jobs, on nodes that share their cores, a small job takes eight or nine times as long, which is no better than in 0.3.0.

`flood.py 3` gave three nodes two cores each, with files in memory. The target of 1.5 is for eight nodes, which were not run.

| Beside 90 jobs | 0.3.0 | f2496edc |
|---|---|---|
| Another's job, over its time alone | 1.29, 1.98, 1.73 | 1.18, 1.11, 1.20 |
| The flood's jobs a second | 1.8, 1.6, 1.6 | 2.6, 2.6, 2.8 |
| Reads' p99, ms | 29, 41, 23 | 31, 25, 29 |
| Acknowledgements' p99, ms | 30, 38, 25 | 40, 47, 39 |
