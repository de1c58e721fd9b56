# Why CI fails by chance

**Problem.** A build with much of 0.5.0 in it passed `.ci/run`, failed the next run of the same commit, and was lost with its log. Everything since 0e7cc11a was written again from notes, and some of it was not: see [the list](where-0.5.0-stands.md).

So we ran the tests that vary over and over, beside other work, and traced each failure of CI.

| Run | Seconds | What failed | Its rate alone | Fault of |
|---|---|---|---|---|
| 0e7cc11a, with nothing cached | 680 | `TestALongOpenIngestKeepsFewRecordsAndResumes` | 0 of 60 | the test |
| d1fcdf84 | 539 | `seal-restore-in-rebuild`, in the simulation | 1 of 60 | the check |
| 53d0fa11 | 512 | nothing | | |
| a6804e1e | 496 | `TestWorkersJoinOnceBeforeAJobIsEntered…` | 8 of 388 | the test |
| 215eea0a, beside more tests | 580 | nothing | | |

[Changed tests](changed-tests.md) has each cause. An older failure was [the product's](bugs/a-turn-that-was-never-given-up.md).

**Repeating the suite found none of them.** The simulation's sample passed 23 times, the store's tests 7, the jobs' about 20, the guards 3, and the tests on the wall clock once, mostly at the lowest priority under a load of over 100.
A test that fails once in fifty needs more passes than that.

**The cause is shared.** A test's seed fixes the network's delays, but not the nodes' own draws or Go's scheduling, so each run tries new orders in some 3,800 tests. Rare failures are certainly left.
Seeding the nodes' draws would narrow that, but not end it, and was not tried.

`make test` passed on two cores from a lone clone of 72c7609e, in 46 minutes and without Python.

## After 0.5.0

| Seen in | What failed | Cause | Done |
|---|---|---|---|
| Two runs of three of 14654981, in the race build | `TestChurnOfAChainOfVersions` | The product: [two moves spoiled each other](bugs/moves-spoiled-each-other.md) | Fixed. |
| One of those, under a load of 300 on 32 cores | `TestPagesShowOneRevision`, in the race build | Starvation. Its commit of 8,192 keys must end within the product's 8 s, and the test takes 1.4 s of a core. Sixteen copies on one core fail the same way. | Nothing: the queue reserves four cores for it. |
| Runs of af10945e and a583949c, beside other work | Two tests of `test_slow_links.py`, in which a client sent or fetched its samples more than once | The tests. In 16 traced runs beside busy loops, three had calls that left a node whose ping was over 100 ms late, and one of those failed. None left for its pace, which is what they test. The first guess, an unfair relay, showed nothing. | Their pings are now answered at once, and their bound is the same. `test_no_call_leaves_its_node_while_every_node_is_as_slow` holds the need for a witness, but no test holds `WITNESS_FACTOR`. A model that had not written the change accepted it: without `LAG_FACTOR` the test of sending fails, though that of fetching does not. Real pings over a full link are no longer tested. A transfer that is nearly done on a slow link still starts again if its node misses one ping, which is a lead. |

**`make repeat`** runs each test that is new or changed since a commit. Half its runs have CI's seed, since that is the one which must pass, and half have drawn ones. A test counts as changed if it uses a changed declaration of its own file. Following helpers across files would repeat nearly every test of the store.

**The real machine no longer reaches virtual time.** A task's processor time is at most the time that it held its core, which on that clock is nothing. A real disk's room is boundless there.
