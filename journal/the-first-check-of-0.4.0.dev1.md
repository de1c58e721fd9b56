# The first check of 0.4.0.dev1

Seven model testers, who wrote none of the code, tried the system on real processes. Three had it before this release's fixes, and four tried to break those. Each find has an entry in `bugs/`.

| Part | Finds | Of those, made by a fix | Held |
|---|---|---|---|
| The core | 3 | | Two records, of 12,752 and 15,274 entries, under kills, pauses, cuts, wipes, drains and power cuts. Their checkers caught all 20 falsified records. They had no racks, restores, upgrades, wrong clocks or slow syncs. |
| Clients and formats | 14 | | 1,157 calls under 33 faults, and 609 random queries against PostgreSQL 15. |
| The operator's tools | 7 | 4 | Wiping a manifest's holders just after a reseal. |
| Fixes of access, amendments and keys | 9 | 3 | About 300 amendments, of which none differed from its ingest. |
| Fixes of stripes | 3 | | Eleven kinds of recording that 0.4.0.dev0 had left without parity were mended unasked, and read with two nodes down. |
| Fixes of the catalog | 5 | 3 | 453 acknowledged ingests through late mounts, drains, power cuts and reinstalls. |
| Fixes of jobs' answers | 2 | 1 | About 35 forms of orbit and position, and 16 ways of zapping. |

No tester tried the fixes of bugs 167-169, 171, 172, 177-197, 200, 206, 208-210, 213, 218, 225-229, 231, 232, 234-241, 251, 268, 284, 289-308 or 311-322, nor the fixes of the last four testers' own finds.

## The bugs' scripts, on all the fixes together

Of rank 1's 50 scripts, 49 were kept. That of bug 220 states no feeds, so `--rm` now refuses it; a copy that states them is kept.

Of the 175 scripts of bugs fixed earlier, 168 were kept. Bug 149 stands. Bug 159 had [come back](bugs/last-copies-left-room-for-jobs.md), and is kept again.
Five could not tell: two do the same on 0.4.0.dev0, two missed the moment that they aim at, and one looked for the manual in the wrong place.

## Leads

- A killed ingest was suspected of keeping fewer bytes than it had acknowledged. All 37 resumes listed exactly the acknowledged batches.
- Redistributing a result by stream can change its `gap_count`, though its samples and weights stay.
- A NULL start in `samples()` means 0. `to_xarray().load()` loses the DM at an ingest. float64 values of 1e-50 are stored as zeros.
- `amend` takes a few keys that an ingest refuses, such as `NBEAM=2`.
- A search that was priced at 418 MiB, and peaks at 360, is refused with 400 MiB free.
- Status could print a margin of -3 for stripes that lack parity, though every row was readable. That is [fixed](bugs/readable-rows-had-a-negative-margin.md).
- One of two runs of a tester's load on appended recordings was "not repaired after drain". It did not recur in ten drains under that load, and is not traced.

## What the fixes cost the main job

`chirpdb bench --nodes 4 --under /dev/shm --log2 28 --repeats 7` ran on 32 quiet cores of an AMD EPYC, three times for each build, in turn. These are each run's median and range, in seconds:

| 0.4.0.dev0 | With the fixes of rank 1 |
|---|---|
| 0.92 (0.45-1.04) | 0.65 (0.47-1.11) |
| 0.61 (0.45-1.11) | 0.48 (0.44-0.99) |
| 0.47 (0.45-0.61) | 0.46 (0.42-0.56) |

No cost shows above that noise. Processor time, with a fold's benchmark and the checks, was 357 s against 352.

With nearly all the fixes, `--pin` and `--repeats 15`, five more pairs gave these medians. The host took processor time from the last three pairs, and from the second of the new build's.

| | 0.4.0.dev0 | Now |
|---|---|---|
| Voltages | 0.44, 0.47, 0.87, 0.86, 0.84 | 0.50, 0.55, 0.84, 1.03, 0.83 |
| A profile in 512 channels | 0.26, 0.28, 0.36, 0.42, 0.45 | 0.27, 0.26, 0.40, 0.46, 0.40 |
| Processor seconds in all | 574, 587, 691, 707, 690 | 593, 582, 708, 694, 698 |

So processor time is within 1%. A cost of a tenth in wall time can't be ruled out, since the new build was slower in both quiet pairs.
