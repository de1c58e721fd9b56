# The design review

The reviewer, a model, had written none of the code. The questions were whether a newcomer can follow a sample from ingest to
result, and find where a new response or file format goes; and what is dead, repeated, or doing two jobs.

## What was read

| How | What |
|---|---|
| Whole, but for tests | `format`, `plot`, `generate`, `reference`, `api`, `errs`, `flow`, `table`, `job/worker`, `urgent`, `durable`, and the commands but for the benchmarks' subcommands |
| The main files | `client`, `job`, `node`, `cluster`, `member`, `user`, `exchange`, `tile`, `scan`, `sql`, `bench`, `transform` |
| A file or two | `catalog`, `sql/wire`, `signal`, `transform/blocks`, `transform/transpose`, `transform/proof` |
| Only by tools | `fft`, `segment`, `plan`, `load`, `admit`, `schedule`, `sql/query`, `sql/pg`, `catalog/host`, `catalog/replica`, `trust`, `memory`, `transform/detect` |
| Not at all | the Python client |

The tools were `deadcode`, a finder of repeated lines, a count of each exported name's uses, and a list of functions by
length. The fault harness was left alone, since it checks the rest. Other work went on in most packages meanwhile.

The tools found little. Outside the generated kernels, repeated lines were mostly imports. `deadcode` takes the exported
methods of any type that reaches an interface to be live, so the two dead ones were found by counting names. Every
disagreement below was the same idea in different words, which only reading found.

## Faults found

| Fault | Cause | Now |
|---|---|---|
| For a filterbank ingested with `STATE` `Stokes`, SQL took I as the total power, and `.fil`, `.dat` and plots took I + Q | three copies of "which streams add up to the total" | `Meta.PowerPols`, with a test |
| A plot knew the transform of a filterbank by a `STATE` key, which an ingested filterbank lacks and ingested voltages may have | `transform` marks it with another key, which was private | `Meta.FromDetected`, with a test |
| The command line read polycos of up to 512 KiB, which the node refused above 256 | two limits | one |
| `bench --memory` took only plain bytes, unlike `cluster start` | a second flag | the same type |
| With two misplaced options, an ingest's error named either | the order of a map | sorted |
| The table of packages lacked `scan`, `bench` and two new ones, and `transform` broke its rule of imports | nothing checked it | a test reads the table |

## Changes

- **Following a sample.** The path named packages in one page and too few files in another, and neither had the step
  in which a task computes. It is now one table of files. `table`, the largest package, has a map in its comment.
- **A new format** was easy to place. **A new response** was not: the guide named two packages. It now names the three
  places, and says that `blocks` may refuse. It is still the hardest change, since `Chirp` is a formula, not an interface.
- **Written once:** whether a kind is power (five copies), rounding a quotient up (four), a sample's bits (three), a
  finished job's error, the janitor's paging, and the dispersion constant (two each).
- **Removed:** the identities of disks in a node's record, which nothing reported or read; `Ledger.Debit`.
- **Split:** `store`, `version`, `keys`, `disks` and `health` in `table`; `batch`, `recording`, `dada_header` and `sigproc`
  in `format`; `reference`; SQL's `session`; the commands' shared flags and printing; the API's types.
- **Moved:** the HTTP form of errors, to `errs/httperr`. The kernels' tests built 226 packages, and now build 148.
- **Shortened:** `Health`, `survey`, `unknownManifests`, the mover's and the driver's `commit`, `dadaOutput`.

## Left

| What | Why |
|---|---|
| The retry loops of `client`, `catalog`, `member`, `table` and the driver | They look alike, but differ in what they retry, where, and for how long. A common loop would be all options. |
| Twenty or so fan-outs | Each is already one `errgroup`. |
| `table.write` (83 lines), `replica.serve`, `callHedged`, `Scanner.run`, `Publish` (64 to 76) | Mostly event loops over shared local state. The harness also patches a line of the first by its text. |
| "Live and not suspect" is spelt out in `table`, `job`, `scan` and `node` | It joins two packages that don't know each other, and `table` reads liveness from its own snapshot. |
| `reference` repeats arithmetic of the methods | That is its purpose. |
| A few commands set `global.cluster` to reach `connected` | Harmless in a process that runs one command. |

## A second review

It took what the first had left to tools, and the newest code, which only its authors had read.

| How | What |
|---|---|
| For races, leaks, hangs and wrong blame | `exchange`, `tile`, `urgent`, and `job`'s offers and revisions with the admitter, driver and run around them |
| Whole, but for tests and files for other systems | `plan`, `load`, `admit`, `schedule`, `segment`, `catalog/host`, `catalog/replica`, `trust`, `sql/query`, `sql/pg`, the Python client |

It was one quick reading. The argument for the witnesses and eras was followed, not checked by any model.

### Faults found

Each but the last two has a test that failed first.

| Fault | Cause | Now |
|---|---|---|
| Every call to a live peer failed, for good, if a caller had given up during the dial and the peer had then restarted | `net/http` counts a connection that closed before its first request as available, so the line kept it. Pings use other connections, so the peer never fell silent and nothing hung up. | the line also asks for the connection's error |
| A long call failed, and its sound peer became a suspect, at this node's second hang-up | hang-ups used up the call's two tries | only failures count |
| A call that a line had sent again could be disowned while it ran, which led to that second hang-up | both handlers had one ID, and the first to end removed it | handlers are counted |
| `GROUP BY floor(n * 0.5)` was refused when the select list had the same expression, and so was `DISTINCT` with such an `ORDER BY` | constants are matched by their printed form, and `fmt` prints a private field's pointer as an address | the constant is printed by itself |
| A spread whose nodes were all out of reach at a survey was revised to no nodes at all | no set was priced, and the empty best was taken | it keeps its nodes, and the run's own calls decide |
| In Python, a network error without text was not named | an exception is always true, so `cause or ...` never fell back | the fallback looks at its text |
| A submission refused because both copies of some rows were down was told that the catalog was unavailable (found by a fault run) | the key's lookup after such a failure gets 200 ms, and its own timeout replaced the cause | the first error stands |

The first was found by reading `net/http`'s source, and then tried with real TLS: a peer was restarted 600 times beside
calls that gave up within 3 ms, and 200 patient calls were made between restarts. Before the fix the line stuck in the
first two rounds, so all 200 failed. After it none did. The machine was shared.

Two suspicions were wrong. The server's limit on reading a header is lifted for HTTP/2 by both toolchains, and a new
line queues calls past the first hundred rather than refusing them. Nothing was found in the courier, the offers or `urgent`.

### Changes

- **Moved:** `catalog.Pause`, which had 60 callers with nothing to do with the catalog, is `sleep.For`.
- **Split:** `cut` and `render` in `plan`; `shares` in `load`; `queues` in `schedule`; `read` in `segment`; `seating` and
  `greet` in `catalog/host`; `tokens` in `sql/pg`; `value` and `window` in `sql/query`.

### Left

| What | Why |
|---|---|
| A line that is hung up between a reply's header and its body fails that call, and blames the peer | The window is short for a small reply. Waiting for the body inside the retry would let a large reply on a slow link be taken for astray, again and again. |
| One astray call hangs up the whole line, so that peer's running tasks start again | It costs only time, and the calls on a line usually do share a fate. |
| `divide`, `tryWay`, `tend` and `step` (55 to 70 lines) | Each is one formula or one ordered list of rules. |
| The planner repeats the courier's 1 MiB | `plan` may not import `tile`, and an error there only shifts a price. |

The work on the time that CI takes is in [ci.md](ci.md).
