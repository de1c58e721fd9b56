# The release of 0.5.0, as its users get it

A model tester that had written none of the code ran all of this, on one busy machine (load average 50 to 130 on 32 cores), with local clusters.
Its verdicts on the tests that changed are in [changed-tests](changed-tests.md).

## The last release's examples

The shell, SQL, Python and HTTPS examples of f4416be1's manual ran on eight nodes of that build, and then of e4d0031d and 0312b8e7. None failed on any.
Names, times and bands were changed where an example assumes its own data, and a local pipe stood in for `ssh`. The Go example was built against the new client, and ran.
The tutorial's seven residuals were the same in every digit. The outputs of the first two builds were compared. They differ in these ways, besides plans, times and the order of jobs:

- An export of a signal with no position has a note. The tutorial's first recording gets four of them.
- SQL has four more columns, all at the end or in the new `profile()`.
- `seal` may write nothing, since the cluster has done it.
- `generate --par` takes `PSRJ` as the source if the file has `PSRB` too. It took `PSRB`.

Not run: the tape's recipe, separate machines and their unit file, the loading of a forgotten owner's dump, `UNDROP FOUND`, `plot --job`, the fault harness, and the benchmarks for many machines.

## Upgrading

Eight nodes of f4416be1 held recordings that were appended, gapped, private, placed by hand, sealed, piped and in the trash, and six results. The changelog's steps 1, 3, 4 and 5 were
followed, to e4d0031d, 0312b8e7 and 31c5c3c9, and once from 0e7cc11a. Steps 2, 6 and 7 did not apply.

| Checked | Outcome |
|---|---|
| The new command into the old nodes: a file, a pipe, an appended pipe, a private pipe, Python's `ingest_stream` | all stored |
| A pipe of 192 MB that was running when the nodes stopped | The recorder finished while they were down. The command then succeeded, and every byte was right. |
| A pipe whose command was killed before the upgrade | `ingest NAME - </dev/null` afterwards stored exactly the bytes that had been written |
| Each version's checksum and owner, and hashes of eleven exports | the same |
| Sealing | every recording but the one placed by hand, with no command |
| `verify` of the six results; an old key; `--if-stale`; `undrop`; an old dump | pass; the old job; current; whole; loads |
| f4416be1's command against the new nodes | refused, even for `list` and `catalog backup`, with the remedy |
| f4416be1's Python package, and 0e7cc11a's command | served |
| The old node on the upgraded directories | stops, names the migration, and harms nothing |

## Installing

A clone with nothing beside it, an empty home and none of the project's variables ran the README's commands, `make install`, `make demo` and `make dist`. It shared Go's caches.
With the clone moved away, the archive's binary and the installed one each ran the README's job and one at DM 71, and both results passed `verify`.
Python's example ran from the checkout, the source archive and a `git+file:` URL. PyPI was out of reach, so only the manual's way without an index was tried.
The manual gives no way to install the Go client, so that was built with a `replace` line. The arm64 archive was built, and not run. No wheel was made.

## The manual

The promises and the tolerances say what 0e7cc11a's did. The changelog was compared from 0.3.0 on, and keeps the lists of data to check and results to make again.
It has lost details of refusals whose errors give the remedy. The examples of spools, extracts, expiry, stale results, taps and a restore with loss ran. Three things were mended:

- The example of `EXTRACT` gave its recordings the names that the search tutorial gives to results, so the two could not both be run.
- The upgrade no longer said what becomes of an unfinished job, or of a node that misses it.
- Nothing said that `samples()` is the slow way to fetch samples.

The stored clusters of 0.5.0 had no extract, no expiry of a recording and no result of taps. Commit f424887f stored them again, with those.

## Every feature beside f4416be1

Four nodes of each build and their client shared three cores, with files in memory and the spool on a disk. The input has 300,000 or 25,000,000 samples in two polarisations (95 MiB).
The builds ran in turn, three times each after an untimed run. Figures are 0312b8e7's median seconds. In brackets is its processor time, of client and nodes, over f4416be1's.
The large listings have 500 more signals. Answers were not checked here. Wall times vary twofold from run to run.

| | Small: command | SQL | Python | Large: command | SQL | Python |
|---|---|---|---|---|---|---|
| ingest DADA | 0.11 (0.8) | | 0.15 (1.0) | 1.06 (1.0) | | 0.79 (1.1) |
| ingest a pipe | 0.12 (1.2) | | | 0.45 (1.2) | | |
| ingest GUPPI | 0.21 (1.7) | | | 0.32 (0.8) | | |
| ingest VDIF | 0.087 (0.8) | | | 0.41 (1.0) | | |
| ingest an array | 0.089 (0.7) | | 0.13 (0.9) | 0.41 (0.9) | | 0.57 (1.1) |
| voltages | 0.17 (0.9) | 0.25 (1.0) | 0.10 (0.6) | 0.66 (1.0) | 0.68 (0.8) | 0.75 (1.0) |
| fold | 0.094 (0.9) | 0.049 (0.7) | 0.068 (0.6) | 0.34 (0.8) | 0.27 (1.0) | 0.66 (1.0) |
| filterbank | 0.072 (0.8) | 0.052 (0.8) | 0.061 (0.5) | 0.38 (0.9) | 0.28 (0.9) | 0.26 (0.9) |
| search | 0.11 (0.8) | 0.11 (0.9) | 0.12 (0.7) | 0.94 (0.9) | 0.97 (1.0) | 1.07 (1.0) |
| fft | 0.077 (0.8) | 0.060 (0.8) | 0.036 (0.7) | 1.06 (1.0) | 1.10 (0.9) | 0.79 (0.8) |
| read all the voltages | 0.071 (0.9) | | 0.030 (1.1) | 0.89 (1.1) | | 0.85 (1.0) |
| read 50,000 samples | 0.064 (0.7) | 0.48 (0.8) | 0.005 (1.2) | 0.033 (1.0) | 0.27 (0.8) | 0.006 (1.3) |
| export `.dada` | 0.054 (1.0) | | 0.039 (0.9) | 0.41 (1.0) | | 0.36 (1.0) |
| export `.fil` | 0.044 (1.4) | | | 0.11 (0.9) | | |
| `power()` | 0.037 (1.0) | 0.008 (0.7) | 0.043 (0.9) | 0.25 (1.1) | 0.21 (1.0) | 0.23 (1.1) |
| `stats()` | | 0.013 (0.9) | | | 0.29 (1.1) | |
| dump | 0.071 (0.9) | | 0.018 (0.9) | 0.31 (0.9) | | 0.25 (1.0) |
| load | 0.10 (0.9) | | 0.069 (1.0) | 0.56 (0.9) | | 0.39 (1.2) |
| list | 0.035 (1.0) | 0.005 (1.0) | 0.004 (0.7) | 0.050 (0.9) | 0.040 (0.9) | 0.028 (1.2) |
| the view `versions` | | 0.011 (0.5) | | | 0.083 (0.8) | |

Over the 42 cells of each size, the geometric mean of the processor time is 0.85 of f4416be1's for small inputs, and 0.98 for large.

- **A pipe is slower, since it is spooled.** Over eleven runs the large one took 0.38 s against 0.31, and 16% more processor time. An earlier three had 0.27 against 0.19, and 26% more.
- The small GUPPI and `.fil` were chance: over eleven runs both took 0.9 of the old processor time. Python's large load took 1.13 of it.
- `SELECT * FROM versions` took 0.35 s against 0.064 at 209c3113, which read each row's last use by itself. That is mended.
- **The widest gap is still `samples()`,** at 45 to 100 times Python's time. In a profile of the nodes, the engine had about half, the formatting of floats a sixth, and the view itself a tenth. No small change would close it.

## The peers

DSPSR is in neither conda-forge nor Debian. Its source of 2023-01-25 builds against conda-forge's PSRCHIVE, with the back ends `sigproc` and `vdif`, once `HAVE_MPI` is defined as false
and two calls in `Archiver.C` go through `get_relative()`.

FFTW-MPI can't be planned on a busy machine. Sixteen spinning ranks had no plan for 2^28 samples after 12 minutes, and plans measured there would handicap it. Make its wisdom on a quiet one.
