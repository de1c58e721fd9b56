# A slow cluster was taken for a flood

**Problem.** At full load [on 75 machines](../the-ledger-on-75-machines.md), the p99 of acknowledgements rose from 2.8 s to 10, while that of reads did not rise. [Fair shares](../fair-shares.md) had arrived between the two runs.

**The likely cause,** from the code. To begin or close an ingest is a step, and is late after 25 ms. A job's median commit then took 105 ms, so nearly every step would be late, and each user's window would fall to one.
Each of four users started two ingests a second. In a test with steps of 400 ms, four a second after a backlog of thirty, a step came to take 15.6 s.

| Option | Verdict |
|---|---|
| Judge a step against those that ran alone | Not built. Those also wait behind floods, so two floods could raise each other's limit. |
| A larger least window | Not built. Every flood would get it too. |
| **Hold back nobody with eight or fewer reads, or steps of ingests, in hand** | Taken. Eight readers of a slow node did 26 steps of a possible 80, and now do all. |
| **End an ingest's turn after 100 ms, not 1 s** | Taken too, so that a line of over eight still moves. With both, the step above takes its own 400 ms. |

**Cost.** A flood with at most eight steps on each node is not slowed, and one of ingests always gets ten steps a second on each.
All these figures are from unit tests on a simulated clock. The gain and the cost were [timed later](../waits-since-0.3.0.md), which found two more causes.

## The same run's other slow cases

These were read from its timelines, and are not mended.

- **The packed jobs** of 4.2, 4.2 and 2.5 s were three plans. The first read from the six holders, the second spent 1.5 s on a rebalance, and the third ran on the even signal. The first run's were 3.9, 2.4 and 2.5, so only the second job differs. The second run's 2.4 was a hashed signal's.
- **The two slowest jobs in bursts** each took eight nodes' caches, for one signal at the same moment. `decimate` waited for the rows, and moved 445 MB in one of them. The filling is priced apart from that stage, and the choice of plan charges a job only its share among the jobs expected later. Yet the job waits for all of it. In the next burst one of them took 2.8 s, not 5.4.
- **The jobs of 43 s** queued for 18 to 22 s, and then ran on four nodes. The price of a plan's work grows with the number of users, without limit, so a plan of 15 s was chosen for a job that takes 3 s alone.

## More than eight reads

With 32 reads of 70 ms in hand, a user got 29 steps a second, against 114 with eight. A lane now compares the lateness of its steps at the least window with that at eight or more.
If they are within a quarter, holding it back relieves no queue, and it gets ten. If the wide steps then grow later, it is held again.

**Cost.** A flood whose own share of a queue is under a quarter gets ten steps on a node, not two. That was not timed on a cluster.
**Wrong guess.** Eight was not enough: the 16 steps that it takes to measure left 1,088 against 1,136.
**Test.** `TestMoreReadersOfASlowNodeGetNoLess`.
