# Code of paths not taken

| Patch | Applies to | Is |
|---|---|---|
| `ledger-switches.diff` | ae96b7cf | a draft of the ledger, with switches for its parts |
| `trials-of-a-search.diff` | fd2e2bfc | seeded trials that count a search's false and missed pulses ([trains](../bugs/422-overlapping-trains-gave-false-pulses.md)) |
| `ledger-under-load.diff` | 00e85804 | a trial of the ledger at full load |
| `flood-switches.diff` | 897f4f7b | switches for ways in which a flood's transfers give way ([floods](../a-floods-transfers.md)) |
| `flood-pauses.diff` | b722f6d3 | two kinds of pause, behind switches and with no tests |
| `ledger-on-uneven-machines.diff` | b9bb0d86 | switches for races, remakes, crowds and other jobs' queues ([uneven machines](../uneven-machines.md)) |
| `ledger-small-trials.diff` | drafts of 47d1dea6; for reading only | no late moves, more memory, whole fills, and tails in finalists' prices |
| `price-of-a-tasks-start.diff` | 8a5fb5b5 | 2 ms a task in the sub-bands' arithmetic ([waits](../what-nodes-wait-for.md)) |
| `warming-pauses-after-a-job.diff` | 27314f14 | no warming for 5 s after a job ([warm pages](../warm-pages.md)) |
| `transport-switches.diff` | d3f1fa35 | switches that time each change to the transport alone ([wake-ups](../wake-ups.md)) |
| `one-packet-calls.diff` | 9900370c | a small call's header and body in one packet ([wake-ups](../wake-ups.md)) |
| `export-write-queue.diff` | 02dfa2d1 | an export's writes on a goroutine of their own ([exports](../export-speed.md)) |
| `runs-of-tiles.diff` | e1f6f3e9 | four of a series' tiles side by side ([waits for memory](../waits-for-memory.md)) |
| `fewer-race-tests-at-once.diff` | 77f13d72 | three tests at once under the race detector ([starved tests](../bugs/a-rebalance-ended-uneven-and-its-tests-starved.md)) |
| `touches-amid-arithmetic.diff` | 74784b00; for reading only | loads and stores that fetch memory from within the kernels ([the main job's cycles](../the-main-jobs-cycles.md)) |
| `fewer-instructions.diff` | 74784b00, then `go generate`; for timing only, since its windows are wrong | windows by Horner's rule, and sums on the multipliers' ports (the same) |
| `warming-only-after-growth.diff` | 8d227ee6 | a small result does not restart a local node's warming (the same) |
| `resting-a-flood-of-reads.diff` | 581da05b | a flood's read keeps its turn for a while, and spreads its reply over that ([fair shares](../fair-shares.md)) |
| `dealing-sealed-runs.diff` | 8d227ee6 | stretches that ignore a seal's strays, and twins' halves in turn ([decoding](../decoding.md)) |
| `caching-far-rows.diff` | 396704cb | a node caches its neighbours' rows, so that repeated jobs send nearly nothing ([fewer bytes](../fewer-bytes.md)) |
| `last-joins-stay.diff` | 2017d597 | the planner does not expect a job's last joins to move (the same) |
| `passing-on-other-nodes.diff` | 772ecfd5 | jobs on other nodes pass one that waits for memory, with the model's workloads for 500 nodes ([a core among a thousand](../a-core-among-a-thousand.md)) |
| `bounded-passing.diff` | 729fe3b8 | such passing, with a bound on how long the passed job waits (the same) |
| `cheaper-verdicts.diff` | 7ae9a93a | a search judges a giant pulse's candidates in two thirds of the processor time ([giant pulses](../bugs/giant-pulses-slowed-a-search.md)) |
| `last-copies-borrow-the-room.diff` | 63017046 | last copies fill the disks while their rack is away, and give that back ([last copies](../bugs/last-copies-left-room-for-jobs.md)) |
| `loops-that-wake-together.diff` | 02836775 | polling loops that wake at the multiples of their periods ([a thousand nodes](../a-thousand-nodes.md)) |
| `thread-and-tcp-switches.diff` | d39257e0 | Go's processors, its monitor thread and TCP's congestion control, set from a file while nodes run ([what is not arithmetic](../what-is-not-arithmetic.md)) |
| `small-savings.diff` | 777ee6dc | gathered tiles, a stack grown in one step, and a raw `setsockopt` ([what is not arithmetic](../what-is-not-arithmetic.md#on-75-nodes)) |
| `calls-wait-for-a-pipe.diff` | 25c5da1e | jobs' calls that wait for a pipe before they make another, with tests (the same) |
| `drivers-that-steal.diff` | c135afcb | nodes that hand back unbegun tasks, and jobs that widen, with tests and docs ([drivers that steal](../drivers-that-steal.md)) |
| `a-dada-pipe-in-shares.diff` | 12a08f79 | a DADA pipe's batch searched and rearranged by up to four goroutines, without tests ([a recorder's spool](../a-recorders-spool.md#a-faster-pipe)) |
| `price-of-work-switches.diff` | 0e7cc11a | a convex price, and switches for thrift and loans that are read from a file while nodes run ([the price of work](../price-of-work.md)) |
| `kept-rows-switches.diff` | 0e7cc11a | a ledger that knows of kept rows, duplicates that finish their tasks, dearer moves and fewer short runs, each behind a switch ([kept rows](../kept-rows.md)) |
| `strict-check-of-lost-and-found.patch` | 9cb7944d | a simulated check that allows in lost+found only the freed files that an unsorted disk set aside ([changed tests](../changed-tests.md#with-the-fixes-of-late-requests)) |
