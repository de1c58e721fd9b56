# Fitting CI in 15 minutes on two cores

A cold run is bound by the processor, and about half of it is compiling. We first thought that the tests mostly wait. On
two cores they don't: the fault harness's clients never rest, and take what there is. So the linter and the race build
run at the lowest priority beside the tests, and fill only what gaps there are.

All figures are from a shared machine at a load of 50 to 200, with empty build caches. The same build took 121 s on one
pair of its cores and 93 s on another.

| Change | CPU-s before | After |
|---|---|---|
| Go 1.26 and arm64: two builds of everything, with libraries unoptimised | 289 | |
| one build for both, and two small ones for the kernels (tried, and dropped) | | 274 |
| a type check that reads only libraries' declarations, and a real build of the scalar kernels | | 67 |
| `GOGC=400` for the linter | 78 | 61 |
| `GOGC=400` for the build | 240 | 213 |

The kernels' "small" builds were not small: `errs` imports `net/http`, so each has 200 packages. The type check does not
see a failure of the compiler or linker alone. `make dist` builds arm64 for real, and `go test ./...` does so with Go 1.26.
Tests also run with `-vet=off`, since `make lint` vets everything.

A whole run on the slower pair of cores took 940 s, which is over the budget:

| Step | Seconds | CPU-s |
|---|---|---|
| installing Python's packages; ruff and mypy | 12 | 13 |
| build | 121 | 213 |
| Go tests, Python's, and the fault harness | 243, 46, 417 | 676 |
| race tests | 97 | 135 |
| beside the tests: race build, linter and vet, portability | | 179, 273, 67 |

On the faster pair, the steps before the fault harness took 293 s against 424.

What failed:

- Compiling the race build at low priority too. On a busy machine it had not finished when its tests began, and both
  compiled the same packages.
- blimpy as solved by default: it needs `pkg_resources`, and pins a pyparsing that the newest matplotlib cannot import. It
  hides the second failure behind a warning, and then has no `Waterfall`. `.ci/python.txt` holds both back.
- A test of striped reads passed on 32 cores and failed on two, where the job had too few tasks to split a stream. It now
  forces the width.
- Leaving the arithmetic out of the race detector's instrumentation. It reported a race between a plan and an HTTP
  response that had earlier had the same address.
- Running the race tests with Go 1.26, to share that build. The scalar kernels took the job tests from 81 to 126 CPU-s.

## Flaky tests, and their causes

Most came from running six packages' tests at once on two or three cores, nine times over.

| Seen | Cause | Fix |
|---|---|---|
| A property of admission failed in one run | A small job could overcommit memory. The tests had no seed | Check the total. Run each property on 15 to 2,000 times the cases, and then seed them |
| The fault harness ran out of files | During a cut, each new connection made the proxies list every open file, under one lock. Uncut links stalled, and nodes dialled more | One look serves all who wait |
| `cluster remove` waited for ever | From reading the code, as the logs were lost: a node that had not yet heard of the drain was asked to mend, and found nothing wrong | It refuses, and the janitor tries again |
| A commit of 6,000 changes timed out | Probably its own copies, sent every 250 ms | Large commits wait longer. That test is out of the race run, where it took 5 s |
| Twins moved 2.2 bytes a sample | Probably a slow local read, which sends reads to the other copy | The test refuses such reads |
| A node's port was in use | Two tests drew the same free ports before either listened | Test clusters lock a block of ports. Those made by `cluster start` can still clash, in a far shorter window |
| Python's striped result had no stripes | The planner's choice of tasks follows the load | The test forces the width |

## The stored cluster

It keeps the catalog's own files, since an upgrade starts from those, and a backup too. etcd sets aside 128 MB on each
member, so the archive is sparse: 228 KB against 616. The members' addresses are in those files, so its ports are fixed,
and runs of the test take turns. Jobs are forgotten after 30 days, and from then on the test can't compare them.

## A second look

Runs took 680 s and 837 s, and then 865 s, so we looked for two minutes without touching a test. Both cores are busy
nearly throughout, so only less work helps. These are the steps that only build, before and after, run at the same time
on two pairs of cores of the shared machine, with empty caches. The later tree was a little larger.

| Step | CPU-s before | After | Change |
|---|---|---|---|
| build | 167 | 154 | the compiler and linker run on one thread, and collect no garbage |
| building the tests | 64 | 60 | the same, through `-toolexec`, so that the tests themselves run as before |
| race build | 126 | 114 | the same |
| lint | 199 | 162 | the linter is built unoptimised, and `go vet` no longer runs apart: the linter has the same analysers |
| portability | 49 | 37 | `errs` no longer imports `net/http` |

That is 78 CPU-s, or about 40 s. The work at low priority also starts with the build now, to fill its last stretch,
where one package is left.

| Whole run | Seconds | The fault harness | The rest |
|---|---|---|---|
| before, with the linter's cache not emptied | 865 | 351 | 514 |
| after (it failed on complaints of the linter) | 826 | 395 | 431 |
| after, with more tests | 724 | 316 | 408 |

Other programs used the same cores at times, and the same build took 167 CPU-s once and 216 another time. So the gain is
between 40 and 105 s, and short of two minutes. The harness alone varies by as much.

Tried or weighed, and dropped:

- conda-forge's build of the linter, which would save 110 CPU-s. It is made with Go 1.26, and can't read 1.27's library.
- Optimising only the linter's busy packages. It ran no quicker for that.
- Speeding up the harness from outside. In its first 90 s, nodes took 52% of the processor, its own builds 27%, and the
  checker 21%, with no function of the checker above 3%.
- Running the concurrent packages only under the race detector. It would save about 25 s, but they would never run at
  full speed.

## Where it stands

The last cold run on two cores, with the modules already downloaded, passed in 724 s.

With small calls on HTTP/2 and the catalog's new tests, a whole run took 730 s on two cores from an empty build cache, and 237 s on 20 cores from a warm one.

With the tests from the [close reading](close-reading.md), it took 821 s on two cores from an empty build cache, and about 260 s on 32. Slightly older code took 401 s
on another pair of cores, where the build alone took 51 s against 114, so the machine decides most of it. One run failed because the catalog host's tests drew ports from
a range that other packages reserve. They now use ports from 61000.
