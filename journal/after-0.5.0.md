# The first pass over the bugs of 0.5.0

This is where the work on bugs 340 to 445 stands. Each bug has its file in [bugs/](bugs), and [cost-of-the-fixes.md](cost-of-the-fixes.md#the-fixes-after-050) has the timings.

## Open

[The README](../README.md#known-issues) lists the wrong answers and leaks that are left, and [known-issues.md](../docs/known-issues.md) the rest. Of the numbered bugs:

| Bug | State |
|---|---|
| 352, 398, 422, 439, 440 | Fixed in part. The rest of each has a test that is expected to fail. |
| 425 | Refused where two ranges disagree. Time in no `DMX` range still takes its neighbour's value. |
| 434, 437, 445 | Not tried. |
| 441 | Two cures were weighed, and neither was built. |

Ingest under overload, a large job's starvation on many machines and the other sightings at scale were not tried. Nothing here ran on separate machines.

Some fixes made something else worse:

- A pipe that repeats a long stretch now fails there, and keeps the rest in its spool. 0.5.0 passed over the repeat.
- A noiseless signal that is switched to exact zeros is taken for a recorder's fill.
- A flood of large commits now fails long statements, where it used to stop the catalog.
- On racks such as 8+1, a sealed recording survives the large rack only by its spare.
- About 3% of bursts among trains, and of drifting ones, are now unseen where they were listed.

[changed-tests.md](changed-tests.md#changes-since-14654981) has the promises whose words are weaker.

## What testers have tried

Ten model testers who wrote none of the code took part. Three looked for new bugs in 14654981, five attacked the first fixes, and two the fixes of those finds.
Every one of the seven found bugs in the fixes, and most found regressions. So expect more in these, **which no tester has tried**:

- The spool: where a DADA file is cut, late GUPPI blocks, the readers of a spool that waited or replays, a slow sync, and a full or stalled disk since those changes.
- Rows: all that answered their tester, namely seals beside a down or full node, spares that are kept for a rack, wrong copies in caches and drains. Also 396 and 400 to 408.
- Numerics: the reworked rule for fill, the second fix of overlapping trains, and 411, 418, 420 and 439.
- Keeping: which file `export --label` keeps, SQL's second try at an overtaken submission, loads of joins, the migrations `amended-extracts` and `hidden-responses`, and 384 to 387 and 389.
- Limits: a full catalog's refusal of events, 426, 428, 435, 436, 440 and 442 to 444.
- Python: `like` with `bw_mhz`, lazy masks, and the threads that never end (438).

## Chance failures

**One is open:** [third copies were once missing](bugs/third-copies-missing-after-a-full-disk.md) in the simulation.
`TestEachAlertFiresAndClears` failed once, with a load of 270 on 32 cores. It was not reproduced, so it is not traced. `test_slow_links.py` failed twice, and [is traced](chance-failures.md).
`TestChurnOfAChainOfVersions` was the product's fault, `TestPromisesHoldThroughEveryFault` its checker's, and `TestPagesShowOneRevision` starved. `expectOnlyForgotten` is still looser than it should be.

## Leads

Each was seen once or only read, and has no test.

- In a cluster that is filled from dumps, a name that was a recording and then a join comes back as the recording. A join whose member has a private namesake with the same samples follows that one's project.
- `verify` and `remake` refuse 0.5.0's result of an amended extract, which `--if-stale` calls current. 0.5.0's dump of its table of pulses loads with no `input`.
- `failUnfit` counts a running job's checkpoints as taken for good, and may fail a job that would fit. `passOver` may hold back more jobs than the manual says.
- A restarted member of the catalog counts its whole database as history.
