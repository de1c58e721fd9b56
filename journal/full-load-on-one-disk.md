# Full load on one disk

**Problem.** [Keeping a core](keeping-a-core.md), [admitting floods](floods.md) and [the changes for 300 machines](three-hundred-machines.md) were each measured where they gain.
On 75 machines they took jobs an hour from 17,700 to 20,400. This asks what they cost on a small cluster. **They seem to cost a sixth to two fifths of its jobs at full load, and the cause has not been found.**

The runs are `chirpdb bench mixed --nodes 8 --pin --log2 22,24,26 --signals 2 --no-reference`, on quiet machines of 32 cores whose one disk held every segment and the catalog. Commit 0da52f1 is before, and builds alternated.

| | Before | After |
|---|---|---|
| Jobs an hour in 15 s of full load, after a flood | 37,200; 33,200; 36,300 | 36,600; 27,600; 30,200 |
| In 25 s, on another machine | 52,200; 38,300; 43,000; 44,600 | 26,100; 27,100; 29,200; 25,400 |
| There, the p95 of planning, s | 0.4; 1.0; 0.9; 0.6 | 2.5; 2.0; 1.2; 2.8 |
| And the median job of 2^26 alone, s | 0.20; 0.21; 0.20; 0.20 | 0.38; 0.40; 0.33; 0.34 |
| Others' jobs an hour beside a flood, of 8,880 that arrive | 6,300; 7,700; 6,300 | 8,880 each time |

One run of 15 s at each of eight commits, on a third machine, did not place the loss:

| Up to | Jobs an hour | A job of 2^26 alone, s |
|---|---|---|
| 0da52f1 | 49,100 | 0.27 |
| ed1513e, the mending of storage and the memory budget | 36,900 | 0.40 |
| 66827f6, keeping a core | 38,400 | 0.21 |
| 6ee2d6f, short signals in runs | 50,100 | 0.19 |
| bfc19ef, the prices of thefts and links | 39,500 | 0.19 |
| 74bae5d, the leanest cut | 40,400 | 0.40 |
| 45f54f3, admitting floods | 35,400 | 0.18 |
| 819c3c6 | 40,500 | 0.20 |

The first guess was that caches now write more. But every build wrote 135 to 150 MiB a job, counting the set-up. That is over 20 GiB in a run, so the disk is probably the limit, and the catalog's syncs wait behind it.
On a busy machine the same commits up to 45f54f3 gave 37,600 to 52,900, in no order.

Next: repeat each commit several times, with phases of a minute, and once on tmpfs, to part the disk from the scheduler.
