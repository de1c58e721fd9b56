# The design review

The reviewer had written none of the code. The questions were whether a newcomer can follow a sample from ingest to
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
| The table of packages lacked `scan`, `internal/bench` and two new ones, and `transform` broke its rule of imports | nothing checked it | a test reads the table |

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
| `catalog.Pause`, a sleep with a context, is called from 60 places that mostly have nothing to do with the catalog | The harness calls it too, and moving it touches most packages at once. |
| The retry loops of `client`, `catalog`, `member`, `table` and the driver | They look alike, but differ in what they retry, where, and for how long. A common loop would be all options. |
| Twenty or so fan-outs | Each is already one `errgroup`. |
| `table.write` (83 lines), `replica.serve`, `callHedged`, `Scanner.run`, `Publish` (64 to 76) | Mostly event loops over shared local state. The harness also patches a line of the first by its text. |
| "Live and not suspect" is spelt out in `table`, `job`, `scan` and `node` | It joins two packages that don't know each other, and `table` reads liveness from its own snapshot. |
| `reference` repeats arithmetic of the methods | That is its purpose. |
| A few commands set `global.cluster` to reach `connected` | Harmless in a process that runs one command. |

The work on the time that CI takes is in [ci.md](ci.md).
