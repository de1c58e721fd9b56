# The second check of 0.4.0.dev1

Six more model testers, who wrote none of the code, tried the system on real processes. Three took the fixes that [the first check](the-first-check-of-0.4.0.dev1.md) had left untried, for 45 to 55 minutes.
Three took the fixes that were made meanwhile, for 25 to 45. None of their finds lost acknowledged rows within the promises.

| Part | Finds | Of those, made by a fix | Held |
|---|---|---|---|
| The core | 7 | 1 | A record of 23,780 entries, 537 jobs and 17 faults, by an earlier tester's checker. |
| Clients and jobs' answers | 8 | 6 | 113 jobs on mixed processors, 172 random jobs, and 124 old results remade. |
| The operator's tools | 7 | 1 | 29 of 29 scripts, bug 210's among them. |
| New fixes of restores and stripes | 3 | 1 | Five of six random histories through a restore. |
| New fixes of the catalog | 0, and a lead that proved right | 1 | Eleven of twelve scripts; bug 192's can't tell. |
| New fixes of formats and access | 7 | 1 | 469 jobs and exports agreed between plain and alternate gaps. |

## Fixes that no tester has tried to break

- By their own scripts only: bugs 167, 168, 171, 172, 177, 180-182, 187, 189, 191-197, 200, 206, 208-210, 213, 295-297, 299, 301, 305, 315, 321 and 322. Not at all: 237 and 240.
- Stripes: resealing around lost rows, the second roll call of `maintain`, the room of refused batches, and bug 214 on full disks.
- The catalog: timeouts that grow, the reserve, founding in the first hour, and nodes replaced before the first start.
- Jobs: admission at full load, floods, slow neighbours, and a search's steps and trains.
- Untraced results, and an upgrade's memory.
- The fixes of most of these six testers' own finds.

## Leads

- After kills during a restore's adoption, an open append read rightly, but was counted as lacking 28 rows, and `found --purge` advised dropping it. A join from before the backup stayed unreadable, and was not in lost+found.
- 0.2.0's command ingests a private exported `.npy` as public.
- Other rows were moved to make way on nearly empty disks, during drains that narrowed a code. Twice, drained nodes kept files for 70 s.
- Removing a dead rack from racks of 3, 3 and 2 gave two copies, though 2+2 fits.
- After a restore, loading a private dump tightens that signal, but not its original's results.
- Python appends a derotated slice to a plain signal. `rm=0` on derotated voltages leaves the earlier RM removed.
- Values with partial weights beside gaps were 35 to 43% high under a huge `--rm`. Series of `--channels 1` have zeros at weight 1. Bright bursts of 47 ms have the noise around them marked `unseen`.
- One of two slow disks went unnamed for 20 s under load.
- A join's `gap_count` was one more than its list. Too small a `most_batch_samples` is refused for gaps that it does not have.

## What the fixes cost the main job

`chirpdb bench --nodes 4 --under /dev/shm --log2 28 --pin --repeats 11` ran on 32 cores of an AMD EPYC, six times for each build, in turn. These are each run's median, in seconds:

| 0.4.0.dev0 | 0.570 | 0.510 | 0.578 | 0.520 | 0.473 | 0.456 |
|---|---|---|---|---|---|---|
| **a1571fe9** | 0.541 | 0.503 | 0.488 | 0.508 | 0.487 | 0.479 |

The host took processor time from the first four pairs, and more from the old build. In the two quiet pairs the new build is 3 and 5% slower. Its processor time is 1% more.
