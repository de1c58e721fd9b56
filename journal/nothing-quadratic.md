# What grew with the square of the cluster

**Problem.** Of 1,000 processes on 32 cores, only 684 served after two minutes, with no idle time. [Calls to the followers](followers-take-the-calls.md), and the last two changes below, made that 700.

## The view

The guess had been the catalog's members, or health's probes. It was neither. One node was profiled while 60 others joined a registry of 1,000. It had allocated 580 MB, and the collector was its largest cost.
For each change of the membership it copied every node's record about twenty times: to find the three duties' homes, to order the ring of witnesses, and to rebuild the view.

A view now applies only what changed, and keeps the records and their order across the racks until a record changes (`member/state.go`).

| | Before | After |
|---|---|---|
| That node's allocations, MB | 580 | 47 |
| Seconds until `cluster start` of 1,000 returns | gave up at 125, twice | 45, 39 |

The 1,000 then left 60% of the cores idle. With 125 users they finished 12.7 and 11.5 checked jobs of 2^22 samples a second, none failed, and no node was counted as down. The cores were then full.
In the second run the disk that all shared was marked slow 461 times, and commits took up to 15 s.

A change still costs each node a pass over small arrays, but the rest between passes grows with the cluster too. A first start with racks rewrites every record, and was not timed.

## The load picture

Each node that planned a job copied all the reports from the admitter, once a second. Only 80 are new in a second, whatever the size.
A copy now has only the reports that came since the last, and goes by way of the node's relay (`load/copy.go`). So the admitter sends at most 80 a second to each of 38 nodes. At 30 jobs a second on 1,000 nodes that is 3,000, for 30,000.

Neither half would do alone, by arithmetic: a node plans too seldom for its last copy to help, and there are as many relays as jobs a second. The cost is that a report may be a second older. The gain was not timed by itself.

## Free space

Every segment told every node whenever its free space changed by an eighth. But only the median is used, and the segments with under three quarters of it.
Now a sample of about 64 gives the median, and others speak only while they are short (`replica/room.go`). A cluster of up to 64 segments is as it was.

In the test, disks that fill together make at most 84 notices for each step, on 300 nodes or 3,000. If all lose over a quarter of their room before the sample is heard, each speaks twice. If half are small, those all speak.

## What is left

Health's work for each node is fixed, and the ledger's grows with its job. Neither was changed.

The admitter looks at every node for each offer. At 12.7 jobs a second on 1,000 it took 31% of a crowded core, of which offers had a fifth, or 5 ms each. It is the likely next limit.

On paper, 10,000 nodes need 300 jobs a second. Offers would take 50 ms each, or 15 cores under one lock, so the admitter would have to keep its picture between offers, or be divided.
A report would be two minutes old, and a relay would serve 310 nodes. At 2.5 ms a job, each member would need most of a core. The table of timeouts would give an election 17 s, and a claim 100 s.
