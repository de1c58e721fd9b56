# Where 0.5.0 stands

No acknowledged data is known to be lost. The README lists what can still give a wrong answer, leak or strand data: overlapping trains, a rough real response beside gaps, two faults of spools, a withdrawn node's address, and an old embargo.

## Met

- The crowd's p95 on 75 machines is [0.19 to 0.47 of f4416be1's](the-number-of-0.5.0.md), with hogs and a node lost. That is under a half in every run. No size is slower.
- A recorder's pipe is spooled. Extracts, expiry, `--if-stale` and `--taps` work from each interface, and [a tester](testing-the-features-of-0.5.0.md) tried them.
- Filters send 25 bytes a sample, not 60. A real response's echoes no longer dim the power beside gaps.
- [The check of promises](the-check-of-0.5.0.md) found no loss or wrong answer. It was run again on 215eea0a, after the last change to the code, and kept them all. Fourteen nodes come to survive any three with no command.
- Every release's stored clusters open, and [f4416be1's examples and the installs](the-release-of-0.5.0.md) work. The manual has 33,200 words.
- `make test` passes on two cores, and `make sim-daily` passed all 3874 cases on 215eea0a.

## Missed

| Target | Result | Cause |
|---|---|---|
| A third of the p95 | One run of three on machines, and 0.42 to 0.69 on one | Bursts fill the processors, and a sample costs only a quarter less. |
| Half the wire bytes | The same or more | Wide jobs send series and second copies, and computing a copy costs as much. |
| A lone job 1.4 times as fast, or at least no slower | 6.0 s against 5.7, and 10.2 against 7.4 for the first | The first sends its copy, which is untraced. Reading, arithmetic and writing still take turns. |
| Seals cost the crowd under a tenth | A fifth, in one pair | Not shown either way. |
| Short appends stay small | Up to seven times their size | [No cure was built](sealing-by-default.md#short-appends). |
| A pipe of 2 GB/s | A spooled pipe is a fifth slower than f4416be1's | A parallel reader gained nothing on a busy machine. |
| Taps cost what dedispersion does | 1.2 to 2 times | See [taps](taps.md). |
| The admitter's and a hung disk's waits | As in [hedging](hedging.md) | |
| CI passes every time | It failed three runs of the first five | [Each was traced](chance-failures.md), and others are surely left. |

Two tests are [looser](changed-tests.md): the simulation's check of lost+found, and the count of a request's calls. The spool's open faults and several small ones have no test.

**The scripts of earlier bugs** gave 355 of 371 kept on 3ccbf19c, without bug 210's. One more was kept on a rerun, having failed under load. Two are BROKEN as they were [before](the-release-of-0.4.0.md): `par-refused-near-leap` and `rebalance_misjudges_spares`.
Thirteen could not tell. Five of those are refused for an old client, an ephemeris with no `UNITS` or unstated feeds, and the rest miss their moment or fail to set up. We did not adapt them.

## Not tried, or lost

- **A thousand machines.** They were refused, and 500 were lent. A build that [was lost](chance-failures.md) served there in 11 s, and again 12 s after a power cut. It evicted no sound node, and kept 86% of its rate on 31 recordings and 37% on 3.
  A job of 2^33 samples took 8 to 15 s, bound by its driver's core. This release has not run on more than 75.
- That build also had a quicker restart of the catalog, readers' routes to the holders, quicker pipes, the views of activity and warnings, dask's chunks and a burst's archive. None was written again.
- Jobs an hour from a full cluster, a cold sealed job, `skew.py` and a flood were not timed on this release. Nor was FFTW-MPI at 2^30 samples.
- The whole simulation and the long searches of the models were not run.
