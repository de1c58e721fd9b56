# Reductions and copies that stay current

## The problem

The manual's crontab line relied on `--key`. A key names one job for 30 days, so a cancelled job was never tried again, a dropped result passed for present,
and an edit to a comment in the ephemeris failed every scan. Each pulsar needed its own line.

## What decides

`job/service/current.go` does, for all three interfaces. It compares the record that the job would give each result with the records of that name's versions.

| Option | Why not |
|---|---|
| A digest of the request in each result | It changes a stored format, and no earlier result would count. |
| An index from requests to jobs | Drops, expiry, loads and restores would all have to keep it true. |
| Only the name's latest version counts | Cut-outs that share a name would displace each other at every run, and fill the quota. |
| Any version counts | After an edit or an amendment is undone, the latest fold would stay that of the one undone. |

So any version counts, unless a later one is of another version of the input, or by another ephemeris of the same pulsar.
A request that names no definition is compared under each result's own. Otherwise every upgrade would fold the whole archive again.

Predictors are compared too, since a user may give their own. To spare tempo2, `/v1/tempo2` lends the stored result's. A wrong guess at that result's name costs only a run of tempo2.
Folds at several DMs, and of open ingests, always run it, because a record keeps only the blocks for its own samples.

## Two at once

Jobs under way are found by their holds on the input. Each submission rewrites one of 4,096 keys, chosen by the result's name, and commits only if that is as it first read it.
A condition on the holds would have met every reader and every other job of a popular recording. A key that goes with its job can't show a rival that has come and gone.

An earlier test of this only hoped for the race, and missed it 7 times in 30. This one runs the rival inside the first request's commit. Without the guard it failed 10 times in 10.

## Dumps

A file's size can't show that it is whole, since its lines vary. So `--if-stale` reads each piece's line and seeks past the samples. A changed embargo makes a dump stale, or a load after a fire would undo the change.
The dump of another version is never replaced: a rebuilt cluster numbers its versions afresh, and the file may be the only copy.

## What it meets

| Feature | Rule | Test |
|---|---|---|
| appends, amendments, `--so-far` | stale once the rows or the version differ; an open ingest is not dumped | `TestIfStaleFollowsTheInput`, `test_current.py` |
| joins | as any input; not dumped | `test_current.py`, `copy.txtar` |
| the trash | a dropped result is stale; an input that comes back is current; its dump stays | `TestIfStaleFollows…`, `copy.txtar` |
| private data | another's name is refused before anything is compared, and unreadable versions are left out | `TestIfStaleTellsNothingOfOthersResults`, `dump.txtar` |
| quotas | a current result needs none | `TestIfStaleFollowsTheRequestAndTheResult` |
| restores, loads | a job that a restore failed is tried again; a loaded result counts | `TestIfStaleAwaitsAJob…`, `test_current.py` |
| a crash | nothing is recorded but the job; a dump appears whole or not at all | `TestASkimFindsEveryCut`, and the trial below |

## A trial

80 scans of 20 pulsars, 3.8 MiB each, on three nodes that shared two busy cores with the client. The last release had folded four, and they counted.
The line and every node were killed after 14 jobs in all. Three lines at once then left exactly 80 jobs and 80 versions, in 125 s, each running tempo2 for itself.

| Run | Seconds |
|---|---|
| Nothing stale | 0.93, 0.87, 0.95 |
| A comment edited | 0.89 |
| One pulsar's F0 edited: 4 jobs | 4.2 |
| 80 dumps, all current | 0.07, 0.10, 0.05 |
| One dump of 382 MiB: written, and found current | 1.4, and 0.03 |
| `profile()` of 196 MiB | 2.6 |

A dump that was killed outright left its hidden temporary file, which nothing counts or removes.
