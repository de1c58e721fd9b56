# Leadership and duties follow health

**The problem.** Raft replaces a leader that is silent, and a lease frees the duties of a node that is. Neither notices one that is only slow, though every read waits for it.
And a duty's home took it back at each return, so a flapping admitter held up jobs for as long as it flapped.

## The design

- A leader with a verdict against its node, its link or its member hands over to the sound voter that has most of the log (`host/leader.go`). Nothing hands back, and it has no timer of its own: the verdict's damping is enough.
- Members give the evidence that only they have: how long their logs take to sync, and how late they wake (`etcd/lag.go`). `health.Judge` compares those among the members. They ask each other only while one's own time could matter.
- Who bids for a duty is one function (`contest.bid`). Sound nodes take it from a marked holder, and do not wait for that to let go, since letting go is a commit over its bad link.
  A home that has lost its duty leaves it alone for 30 s.

## Figures

`held_up.py` under its lighter load: 12 nodes on six cores of a quiet machine, from 10 s to 24 s into the fault. Each cell is the range of three runs' medians, in ms. Both builds steer other work by health. No answer was wrong.

| Fault | Build | Read | Commit | Ingest | Small job |
|---|---|---|---|---|---|
| None | before | 13–14 | 14–16 | 99–120 | 41–48 |
| | after | 13 | 14–15 | 104–113 | 38–41 |
| The leader's link at 10 Mbit/s | before | 34–98 | 51–187 | 255–938 | 107–264 |
| | after | 13 | 13–15 | 108–112 | 39–46 |
| Its disk at 20 ms and 15 MB/s | before | 231–281 | 341–513 | 1,201–1,335 | 442–511 |
| | after | 15–16 | 16–19 | 130–146 | 56–59 |
| It stops for 0.4 s in each 0.5 | before | 263–283 | 306–349 | 1,054–1,351 | 653–834 |
| | after, without wake times | 13–324 | 14–451 | 116–1,594 | 38–840 |
| | with wake times marking the member, six runs | 13–272 | 13–27 | 111–854 | 38–81 |
| The admitter's link is down 4 s in each 6 | before | 13–14 | 14–17 | 106–132 | 1,975–2,593 |
| | after | 13–14 | 13–15 | 110–122 | 42–57 |

Beside the flapping admitter the p99 of acknowledgements was 0.11, 0.72 and 2.09 s, against 0.63 to 0.69 before, so one run missed the target of 1 s. The node is named only at its third outage, 14 s in, and gets batches until then.

## What failed, and what was not built

| Option | Verdict |
|---|---|
| Leave a stutter to the witnesses' pings | In one run of three it was never named. The likely cause is that it takes in batches in bursts, and so passes for a node with a busy link. Wake times need no such excuse. |
| Have wake times mark only the member | The leader moved in six runs of six, but in two reads stayed slow, presumably because the client went on calling that node. They now mark the node, which clients avoid. That was not timed again. |
| Go by the verdict on the segment that has the log | Not built. A log in `--data-dir` has no segment, and 20 ms an operation is under a segment's limit. |
| Leave bouncing to the verdict of flapping | Not built. It comes after two bounces. |
| Delete the timers of a leader that nobody reaches, and of a holder that reaches nobody | Kept. No verdict can be committed through the first, and witnesses don't see the second. |
