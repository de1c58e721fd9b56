# Fair shares of reads, checks and ingests

**Problem.** Only jobs were limited by user. While one user ran 64 reads, checks or small ingests at once, the others' reads took 2 to 14 times as long.

## Options

| Design | Verdict |
|---|---|
| A fixed number of slots on each node, given out fairly | Not built. The queues are at the catalog and at the rows' holders, and not at the node that is called. Slots enough for a lone user would never fill. |
| A heavy user stands still while a light one's request is in hand, as [jobs do](priority.md) | Not built. Only two or three nodes know of that request, and the rest would keep the catalog's queue full. |
| Turns at the holders | Not built. A wait there looks like a slow disk, and would bring second reads and further copies. |
| A small fixed limit while others are present | Not built. It would slow a user on an empty cluster, because somebody had listed signals. |
| **A window for each user, which late steps halve** | Taken: `internal/base/priority/shares.go`. |

A turn covers only the node's own work. A batch is received before it, and a reply is sent after it, so a stalled client holds none.
The window for batches never falls below the 32 that a client sends at once. Otherwise other users' jobs, by slowing the catalog, would throttle a recorder.
Large batches are bounded by their memory instead, whose line was in order of arrival and now goes round the users. That has only a unit test, and was not timed alone.

## Figures

Twelve nodes with 1 Gbit/s links and disks in memory shared 16 cores. Four users made 15 reads, 5 commits and about 3 jobs a second, and a fifth ran 64 calls at once for 5 s.
The builds ran in turn, three times each, while another benchmark used the machine's other 16 cores. Every answer to the four was checked, and no call failed. Times are the four's medians, in ms.

| Flood | Build | Read | Commit | Small job | The flood's answers |
|---|---|---|---|---|---|
| None | before | 15, 21, 14 | 18, 27, 13 | 44, 55, 39 | |
| | after | 16, 18, 13 | 19, 23, 14 | 53, 64, 36 | |
| Checks | before | 36, 41, 35 | 57, 50, 42 | 129, 116, 109 | 1,475, 1,479, 1,723 |
| | after | 20, 18, 18 | 22, 18, 23 | 67, 54, 45 | 561, 1,014, 900 |
| Small ingests | before | 32, 39, 26 | 70, 48, 33 | 105, 123, 100 | 1,378, 1,282, 1,700 |
| | after | 18, 15, 15 | 21, 15, 16 | 52, 40, 38 | 435, 959, 903 |
| Reads of 8 MiB | before | 208, 137, 170 | 289, 253, 208 | 409, 378, 398 | 327, 325, 339 |
| | after | 106, 109, 113 | 131, 139, 129 | 234, 269, 275 | 271, 252, 298 |

With eight nodes on four busy cores, in one run, the others' reads went from 156 to 27 ms beside checks, from 79 to 20 beside ingests, and from 383 to 107 beside reads.

## What it costs, and what is left

- While others are present, a flood of checks or ingests loses about 40% of its rate, and one of reads 17%. A lone user never waits for a turn, which a test asserts. That was not timed.
- **Beside large reads, the others still take seven times as long.** The likely cause is that replies, which are outside the turns, fill the nodes' links. That was not confirmed.
- The 25 ms is a guess, and no other value was tried. On a cluster that is slower than that when idle, users who share a node get the least windows.
- A node knows only the users who call it.

## SQL's scans

Scans took no turns, filled their holders' lanes in order of arrival, and computed at the priority of requests. Now a scan is one step of its user's, the lanes go round the users, and the arithmetic runs below requests.
A turn for each task was not built: on hard disks every task would be late, and one scan of a large cluster would run a task at a time.

Sixteen sessions ran `stats` for 8 s on 12 nodes, which shared four cores of a busy machine with the clients. These are the others' medians in ms, with the builds in turn. The three changes were not timed apart.

| Build | Read | Commit | Small job | One scan | The flood's statements |
|---|---|---|---|---|---|
| Before | 4,697, 3,234, 342 | 271, 508, 450 | 771, 901, 737 | 1,341, 1,181, 1,230 | 15, 15, 16 |
| After | 104, 98, 150 | 139, 127, 243 | 366, 374, 361 | 775, 652, 608 | 9, 7, 18 |

## Large reads, again

Under that flood the nodes' links sent at 50 to 70% of their rate, and TCP's round trips were 2 to 13 ms. The guess was that replies of 2 MiB leave in bursts, and that spreading them would empty the queues at little cost.
So a flood's step kept its turn for some multiple of its own time, and sent its reply over that. One run each, on a busy machine; reads took 15 to 19 ms without the flood.

| The flood's steps | Others' reads, ms | The flood's answers |
|---|---|---|
| Unchanged | 113 | 421 |
| A late one rests twice its time; and with its reply spread | 68; 119 | 329; 402 |
| Each rests twice its time; and spread | 76; 76 | 285; 285 |
| Each rests once, or three times, and is spread | 111, 77 | 323, 277 |
| Once, spread, and one at a time | 67 | 228 |

The guess was wrong: spreading gained nothing. Resting left the others at four times their usual wait, for a quarter to a half of the flood's rate. None was taken. The fetches between nodes, which were not spread, are the next suspect.
