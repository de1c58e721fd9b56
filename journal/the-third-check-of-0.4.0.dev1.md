# The third check of 0.4.0.dev1

Six more model testers, who wrote none of the code, tried the system on real processes. Three took the fixes that [the second check](the-second-check-of-0.4.0.dev1.md) had left untried, for about 55 minutes.
Three took the fixes that were made meanwhile, for about 30. None of their finds lost acknowledged rows within the promises. Four lost rows that could have been saved, after more than *m* files of a stripe had failed.

| Part | Finds | Of those, made by a fix | Held |
|---|---|---|---|
| The core | 6 | 5 | Three records of 47,235 entries and 758 jobs, with no loss or wrong answer. All 16 falsified records were caught. 1,982 batches outlasted 1,869 abandoned calls. |
| Clients and jobs' answers | 6 | 2 or more | 196 random searches, 91 VDIF recordings with losses, and 11 old results remade. |
| The operator's tools | 6 | 3 | 16 restores, three killed upgrades, and ten power cuts at `raiseFloor`. |
| New fixes of jobs' answers | 4 | 2 | 39 cases of moved gaps, 19 of `--rm` beside gaps, and 30 of 31 pulsars. |
| New fixes of stripes and restores | 3 | 1 | Seven histories through a restore, 36 open ingests taken up, and nine stripes mended by pages. |
| New fixes of access, the catalog and admission | 4 | 2 or more | 20 ingests of private exports by five releases' commands. No member lost its seat under slow disks or pauses. |

## Suspects that were not shown

These were listed for 7ae9a93a.

| Suspect | How it was tried |
|---|---|
| A power cut just after `raiseFloor` stops a recovery | Ten cuts on real processes. |
| Converting 0.2.0's catalog without a seat loses a commit | Six conversions with a missing seat and an old disk, of which none fell in mid-change. |
| arm64 cuts a job otherwise | 4,473 random programs had the same cuts and delays under an emulator. |
| The two outages of the catalog on 75 machines | Not tried, for want of machines. |

Bug 164 did not show in four drains that narrowed a sealed append. A rack that `add` and `remove` leave crowded was not tried by its own script. Several antennas under an unknown key can't be told from one.
The other suspects at the end of that list have their files in `bugs/`.

## Long runs

- `seal_trials.py` left no short row in 77 seals, beside all seven of its kinds of fault, at e9dbeb51.
- Of the full simulation, 14 shards of 32 ran at 9d41ca60, and every case passed. Each took about 45 processor minutes, so the whole now takes about 24 processor hours. The other shards were not run.
- On crowded cores, these passed 200 runs of 200: `TestRepairPartsCopiesThatShareARack`, `TestARebalanceReportsTheSpreadOfWhatIsReallyHeld`, `TestNothingIsDeletedAfterARestoreThough…`, the three `TestANodeIsNotRemovedWithASoundThirdCopy…` and `TestAPauseOfTheLeader…`.
- The slower ones had no time for 200. `TestAJobThatItsOwnLostRowsCrowdOut…` and `TestAJobThatEndsLeavesNoCheckpoints` passed 87 of 87, and `TestAJobThatGaveUpItsCheckpoint…` 44 of 44.

## Fixes that no tester has tried to break

- Admission: the bound on what small jobs take, a running job's slack, the admitter's queue in its budget, and a node that keeps lacking room.
- The catalog: a member that has no room for a copy, or whose process can't die.
- Restores: taking up a stripe with damaged files, and a late node's third copies during a rebuild.
- Jobs' answers: guards by the noise beside a carrier, padded ends after a response, decaying sparks, wild floats before a search's filters, silences in series, and tiny floats on a pipe.
- Ingests: a lost batch that is sent again, which every repeated batch now passes through. A disk that vanishes for a moment, a ledger's panic, and the check of `RM_REMOVED`.
- The upgrade's second fix of untraced results was tried only by the script that showed it.
- Still by their own scripts only: bugs 168, 177, 180, 182, 189, 191-194, 196, 206, 208, 210, 315 and 322, and the verdicts on slow neighbours.

## Leads

- An open ingest with one lost piece got copies after a restore, and did not take up its stripes. Restoring 600 moved batches took minutes on a crowded machine.
- Disks that slowed gradually once gave ingests of 100 s and no rejoin, on a crowded machine. With every disk at 100 to 200 ms, members briefly show as joining.
- Gaps that recur at a fold's period gave a false bin of 38 deviations. Tone pulses in every channel at once gave four false rows, where definition 3 gave none.
- With `--band`, a burst that crosses a loss was lost beside a very bright carrier outside the band.
- A remade old series has other weights than the original. A refused export of several series leaves some files replaced.
- `held=true` still read a dropped recording 3 s after its holder had hung up.
- Python's `drop_label` covers an administrator's results under others' names, which an older command's `export --label` leaves out. That is by reading.

## What the fixes cost the main job

`chirpdb bench --nodes 4 --under /dev/shm --log2 28 --pin --repeats 11` ran on 32 cores of an AMD EPYC, six times for each build, in turn. These are each run's median, in seconds:

| 0.4.0.dev0 | 0.520 | 0.462 | 0.449 | 0.446 | 0.445 | 0.441 |
|---|---|---|---|---|---|---|
| **ca1b5ceb** | 0.506 | 0.461 | 0.438 | 0.450 | 0.442 | 0.435 |

The two do not differ by more than their scatter, and nor does their processor time.
