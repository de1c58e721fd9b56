# Every check from one queue

`.ci/run` took 1,339 s and 19,800 processor seconds, and failed by chance. It ran the build, the tests, the race detector and the guards in turn, with few processes at once,
since clusters that starve each other miss their limits. [Virtual time](virtual-time.md) ended that for most tests. What was left was to keep the cores full without starving the rest.

## Options

| Option | Result |
|---|---|
| `make -j` over packages | Not built. The store under the race detector is a third of all the work, in one package. |
| A process for each test | Not built. There are 3,500, and each process costs its start. |
| A few tests to a process, the longest first, and cores reserved outright for tests on the wall clock | Not built. By the first run's figures those would reserve about 8,000 core-seconds, and use under half. |
| The same, but other tests may take half of what is reserved, at the lowest priority | Chosen: `scripts/queue`. |

Tests' times are in a file that a run can rewrite. It only orders and groups them, so a stale one costs time and no check. A test that gives no verdict fails.

## What failed on the way

| Run | Seconds | What failed | Cause |
|---|---|---|---|
| 1, beside other work, with no times to order by | 750 | A stored cluster's margins stayed unknown | A real bug, an hour old: a label of format 1 was taken for one that had yet to come. We first took it for starvation, and then for a full disk. |
| 2 | 490 | `TestARuinedFileIsMendedFromAnOldDisk` | It took a clear status for the mending that it is about: 2 runs of 72 on virtual time. It awaits the mending, and passed 300 of 300. |
| 3 | 661 | Two of the catalog hosts' tests, one by hanging | The queue's fault. They drew one of eight ranges of ports for each process, and had never run in several. Each process now claims its ports. |
| 4 | 458 | `TestASecondRestoreLosesNeitherHistory` | A real bug, half an hour old: a version took up a copy of itself where its own files could be linked back. A test on virtual time failed 24 of 24 runs without the fix. |
| 5 | 628 | `TestANodeIsReplacedBetweenARestoreAndTheStart` | A real race, in code that f4416be1 has too: a withdrawn machine's last claim held up its replacement. |
| | | `TestASegmentStaysFailedUntilADiskIsMountedAgain`, by hanging | A new test awaited the index without probing, as a node does at each tick: 10 processes of 64 hung, and now none of 96. |

We ended the two hangs by hand, so those runs' seconds say little.

The next whole run passed, at a2b0145d, in 444 s and 10,300 processor seconds, with libraries already compiled and no test's result cached. The race detector takes 45% of that time, and the fault harness 13%.
Five runs had failed, each in another way, and three of the six causes were in the product. So rare failures are probably left.

To look for more chance failures, the tests of ten packages on virtual time ran six times over in random groups, at the lowest priority, under a load of 100 to 140 on 32 cores. All 546 processes passed.

The two comparisons with PostgreSQL passed at once against Debian's version 15. Giving a server used to record its answers too, which would have changed the tree in CI, so that has a flag of its own.

## The simulation's daily cut

Steps differ a little from run to run, so shards that each listed them could choose different scenarios, and leave a step to nobody. `make sim-daily` lists them once, and all shards choose from those lists.
A case that misses its step is replaced by another scenario's, up to four in all.
