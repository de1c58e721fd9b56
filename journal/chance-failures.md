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
