# Hedging

## The problem

A killed node cost almost nothing, but a paused or cut-off one held up reads for 2.3 s, batches for 3.2 and small jobs for 5. A hung disk held a small job for 6.8.
Every caller waited for the verdict of eight silent ticks, or for a timer of its own: 3 s for a batch's copy, 10 s for a cache, and the admitter's claim of 3 s.
"Reachable" was written five times, and four ignored the cut-off mark.

## The design

**One answer.** `member.Contact` has the facts, and two questions: `Reachable`, for work in hand, and `Prompt`, for new work. Jobs, scans, the clock and status ask it through storage, which has the mark.
Whether a copy counts stays with `Store.Lost`, which lateness never reaches.

**Late, beside silent** (`rpc/sound.go`). A call that may be hedged pings its node after 50 ms without a byte. If that ping takes three times as long as nine in ten do, and at least 100 ms, a witness is pinged.
The node is late if the witness answers, and three times that wait passes again. So a caller that is far away, starved or behind a full link finds nobody late, and needs no history. Any byte clears the mark.

**One place where hedges begin** (`rpc.WhenLate`). A call turns to another node when its own is late, or when it has outlasted the recent times of its kind. Both are charged to one budget (`base/hedge`): one hedge in 32 calls.
64 more are kept for a silent node, and come back at one a second. A new client has only those, or a crowd of commands would have no bound. A read or write whose hedge is refused still moves after 2 or 3 s more, since a disk may never answer.

| Caller | What it does when its call is late |
|---|---|
| The Go client | Races a second node, up to the reply's header. Submissions, beginnings and closes go only by silence, since their times depend on what is asked. |
| The Python client | Leaves for another node, by silence only. Its sockets block, so a race would take a thread for each call. |
| A read of a piece, sliver, cache or decoder | Goes on from the same byte elsewhere, as it did on its timers. |
| A copy | Starts a third. The least wait fell from 500 ms, or 3 s for a batch, to 200. Placement by hand keeps its 3 s. |
| A job of up to 1 s | Its calls are `rpc.Hurried`: they fail as if out of reach, and the existing recovery replaces the worker or driver. That holds for two epochs, so lateness can't use up a job's takeovers. |
| Its offer | The node that took the job starts it, if it drives under four. The next admitter takes it over, as any running job. |
| A read of the catalog | Asks another member after three times the usual, within 125 to 250 ms. The catalog keeps its own loop and bound, since it races up to six members over gRPC. |

**Connections.** A hedge hangs up on one call, so it costs at most one handshake, within the budget. Pings use the line, and a witness is chosen among the peers that have one open. A client may open one more connection to its node, and one to a witness.

**What keeps writes safe** was there already: a batch's key, a submission's key, the drafts, and two synced copies on two nodes. The guards `write-two-synced`, `write-two-nodes` and `submit-key-new` are new.

| Option | Why not |
|---|---|
| A shorter verdict | A suspect's connections are closed, and its copies are made again at a commit. Both would feed an overload. |
| Lateness by a ping's time alone | Not built. A client on a full uplink would send its batches twice. |
| Removing a losing copy at once | It has the winner's name, and lies on the home that repair may fill. An order that a paused node obeyed late could delete a good copy. The collector takes it when its ingest or job has ended. |
| Keeping late nodes out of admission | Not built. A false alarm would narrow a long job for its whole length. A short job's driver replaces them itself. |

## The waits

Eight nodes shared five cores, with disks in memory. Each second had 120 reads of 256 KiB, 10 small jobs and three piped batches of 8 MiB. Each figure is one run's longest wait, in seconds, and "before" is the worst of three runs of f4416be1.
Every call was checked against the promises. None failed, and none broke one.

| Fault | Before: read, batch, job | The first build | With the fix for deaf nodes, and the catalog's reads |
|---|---|---|---|
| A plain node paused | 2.1, 2.1, 2.4 | 0.21, 0.42, 0.25 | 0.29, 0.30, 0.36 |
| The driver paused | 2.3, 2.1, 2.8 | 0.28, 0.48, 0.34 | 0.07, 0.27, 0.31 |
| The admitter paused | 2.2, 2.2, 3.8 | 0.44, 0.23, 0.54 | 0.31, 0.37, 0.41 |
| The leader paused | 2.1, 2.1, 4.3 | 0.65, 0.58, 1.1 | 0.75, 0.63, 1.0 |
| A plain node cut off | 2.3, 2.1, 4.6 | 0.19, 0.22, 0.26 | |
| The driver cut off | 2.1, 2.0, 3.4 | 0.23, 0.25, 0.86 | |
| The admitter cut off | 2.2, 2.1, 4.1 | 0.26, 0.29, 0.32 | **0.59**, **0.66**, 0.69 |
| The leader cut off | 2.2, 2.1, 4.6 | | 0.80, 0.71, 1.1 |
| A plain node deaf | 2.2, 2.3, 4.2 | | 0.19, 0.22, 0.42 |
| The admitter deaf | 2.2, 2.3, 5.1 | 0.42, **1.4**, 0.32 | 0.31, 0.21, 0.28 |
| A plain node's disk hung | 0.41, 3.2, 5.9 | 0.28, **0.80**, 0.92 | 0.21, **1.0**, **1.2** |
| The leader's disk hung | 1.0, 3.2, 6.8 | 0.82, 0.88, 1.1 | |
| A plain node loses 5% of packets | 1.7, 2.3, 0.79 | | **0.79**, 0.38, 0.89 |
| The leader does | 0.89, 5.2, 1.8 | | 0.52, 0.70, 1.0 |

The targets were 0.5, 0.5 and 1, and for the leader 1.5, 1.5 and 2. The bold figures miss them.

- **A hung disk misses them.** The hang is hidden: in one run nothing took over 0.51 s in its first seven seconds. Then the disk counts as failed, and for three seconds its rebuilding slows every request ten to twenty times, even an `info`. We take that for the shared cores, and did not try to pace it.
  On two cores the rebuilding is worse: 0.8, 2.1 and 2.9 s. There one job also took 2.4 s before the disk had failed, which we did not trace. A cache whose times are unknown is waited for that long.
- **A silent member of the catalog can miss them.** We did not trace that run. A client, then its new node, and then that node's call to the catalog may each have to find the silence in turn. Commits still wait 250 ms.
- The calm medians of reads, batches and jobs were 6, 54 and 69 ms in the first run. We have no calm run of the old build on those cores. On two cores they were 6, 82 and 94 before, and 6, 75 and 104 after, in runs of five seconds that differ by more than that.

## Each change's gain

One run each, on two cores with a third of that load. The cells are a paused plain node, driver and admitter. So few calls often miss the paused node, so the low figures prove little.

| Build | Read | Batch | Job |
|---|---|---|---|
| 0.4.0, with fewer batches and jobs | 2.1, 2.1, 2.1 | 1.4, 0.18, 1.6 | 0.88, 2.1, 3.3 |
| The client's hedges alone | 0.43, 0.23, 0.45 | 2.1, 1.8, 1.8 | 2.3, 1.2, 4.8 |
| The nodes' alone | 2.3, 2.1, 2.0 | 0.15, 0.84, 0.82 | 0.73, 0.86, 0.37 |
| All but the hurry of short jobs | 0.28, 0.16, 0.19 | 0.17, 0.33, 0.41 | 1.2, 0.58, 2.7 |
| All | 0.23, 0.30, 0.54 | 0.85, 0.46, 0.27 | 0.87, 0.85, 0.47 |

The earlier hedge of the catalog's reads showed no clear gain: with the admitter paused, reads took 0.44 without it and 0.31 with it, but with it cut off 0.26 and 0.59. It stays, since a read that meets a silent member then waits half as long.

## In a crowd

45 nodes of a third of a core ran 108 jobs in 48 s, with four of them hogged, beside an ingest of 4 MiB each second. One run each.

| | Before, seed 2 | After, seed 2 | After, seed 1 |
|---|---|---|---|
| Hedgeable calls; hedges for slowness and for silence | | 85,535; 1,164 and 29 | 85,299; 398 and 37 |
| Jobs: p50, p95, slowest | 2.83, 8.02, 10.1 | 3.12, 8.03, 11.7 | 2.50, 7.04, 8.65 |
| The nodes' processor seconds | 492 | 472 | 443 |
| Connections accepted; the most in 3 s | 4,759; 765 | 5,362; 683 | 5,707; 1,169 |
| Acknowledgements: p50, p99 | 0.57, 1.72 | 0.47, 1.53 | 0.46, 1.55 |

Hedges were 1.4% and 0.5% of calls, where 3.1% are allowed. No node was silent, so those for silence were false alarms: 7 and 10 workers were replaced, and 2 and 1 drivers.
The median job was a tenth slower, and there were an eighth more connections. One pair can't tell either from noise.
The lone job of [the storm of handshakes](storm-of-handshakes.md) sent one of 33 nodes at most 72 connections, where 495 would be a storm.

## What we got wrong

- **A deaf node can still finish a reply.** Those bytes cleared its mark, and no new sounding began while the old ping was out. A batch then waited 1.4 s for the verdict. A sounding now goes on for as long as its ping does.
- **A witness can be silent too.** Three seconds after one cut had healed, a second held a client for the whole verdict. We infer that its witness was the first node, on a dead connection, or that it had none.
  A witness now has a time limit and a successor, and a client may ask a node that it has not yet called.
- Python's first draft gave every socket the short timeout, so calls that can't leave woke twenty times a second.

## Two reports from 75 machines

**A count that took five times as long as in 0.3.0 was not reproduced.** The report does not say which statement it was. These are medians of seven, in ms, through the command, on 75 nodes of a fifth of a core.

| `count(*)` of | `signals` | `jobs` | `nodes` | `segments` | `signal_rows` | `samples` | `stats` | `power` | `SELECT 1` |
|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 46 | 40 | 92 | 76 | 52 | 493 | 601 | 376 | 30 |
| With hedges | 46 | 46 | 105 | 106 | 62 | 524 | 683 | 366 | 47 |

On seven nodes, in one session, none was over a third slower. The catalog had one signal, and no job was running, so a count of many, or under load, is untried.

**Acknowledgements' p99 of 7 s did not appear either.** In the crowd above it was 1.5 s. An ingest's beginning took a median of 0.19 s, and its batch 0.25, each with a handshake.
Within a batch, the check before writing, the two copies and the commit took 16, 80 and 11 ms at the median, and 140, 633 and 180 at the 99th percentile. So the copies are most of the tail, and are what is now hedged.
These nodes have no disks, and their catalog does not share a slow link with jobs, which [the earlier trace](waits-since-0.3.0.md) also lacked.

## What is left

- A job of over a second, or a short one's third driver, still waits for the verdict. A queued job still waits for the next admitter.
- If the admitter falls silent between a job's commit and its call to another node's driver, that job waits for the next admitter too.
- A sealed piece is decoded for a late holder only within the allowance for decoding, of 64 MiB and a tenth of reads.
- Moves, repairs and recordings placed by hand are not hedged when they write.
- The clients' rule for slow links (`pace.go`) stays: a slow link is not silent, and all its calls are slow alike. So do the scans' spare tasks, which have no budget.
- Python was tested against a paused node, but not timed under load. Nothing here ran on separate machines.
