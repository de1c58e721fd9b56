# Reading the cluster, the jobs and the node

A second [close reading](close-reading.md), against the manual. Five flaws were known or suspected beforehand, and reading found the rest.
None was a wrong answer, a loss, or a way round an embargo in a cluster that had not been restored.

## A restore with loss made private data public

A restore can't know what it has lost. One test showed four ways: a forgotten `set`, a forgotten removal from a project, a version from
`lost+found` that had been written public, and a user left out by `--users` whose name stayed in a project for the next to be given it.

| Option | Why not, or why |
|---|---|
| Tell the administrator to repeat the commands before users return | That was the manual. Users return when the nodes do. |
| Keep the changes to embargoes in files as well | A second replicated log, which the same disaster may take. |
| Close only if the backup has a project | The first project may be newer than the backup. |
| **Close the cluster until `catalog reopen`** | The restore writes one key, in the catalog's first state. It is read in the call that reads a record, so an open cluster makes no further call. |

While it is closed, users read their own recordings, and results made since. Not older results: one may have come from a recording that was then made private.
`lost+found` outlasts the reopening, so a version from there comes back private by itself. The price is a `set` for each that was public.

**A restore could wait for ever.** `--users` is checked against the backup, but a later log is restored if one survives. If that lacked a user who was named,
having been removed since, its founder refused the name as misspelt, again and again. A name that the backup has vouched for is now passed over.

## Transposes save no progress

`--checkpoint` was ignored by a transpose, and the planner took one at any length under 256 GiB: in the test, for a job of 1,763 s. Now the option rules
transposes out, and so does a prediction of a minute, where sub-bands can do the job. That can cost time if sub-bands are slower.

The guess was that planning an over-long transpose would be slow. It took 1.2 s at 2.6e10 samples. The flaw was in the workers: each tile has 8 bytes in a list
that is never spilled and was not counted, and there are as many tiles as pairs of tasks. That job would have had 2.2e8, or 1.7 GB.
The list now counts against the budget, and a job is refused if it would take half. The driver's memory still grows with a transpose's tasks, and was not measured.

## A node passed its budget by 500 MiB

Three nodes of 1 GiB ran a transpose of 2^28 samples that spilled 3.5 GB, beside six dumps and two ingests. The figure is the largest node's peak resident memory, less the budget.

| Buffers for reads, ingest and repair | MiB over, in each run |
|---|---|
| a quarter of the budget each, on top of it | 488, 516, 520 |
| 64 MiB each, on top of it | 308, 245, 233 |
| **a sixteenth each, out of it** | 149, 121, 155 |

The middle row was the first fix, and arithmetic said that it would do. But the program itself takes 145 MiB, and tasks overshoot by up to 70.
Jobs now have 81% of a budget of 1 to 4 GiB, and 95% of 16 GiB. Under 4 GiB the buffers are smaller than before, and what that costs a fast ingest was not measured.

## Cancelling during a submission

A canceller's list is out of date as soon as it is made. Only the command looked again, and even it could miss the job that was in flight.
Now SQL and Python look again, and the submitter checks its oldest job after each submission instead of before. So either the canceller sees the new job, or the submitter
sees the cancellation and cancels it. Simply repeating SQL's query would make `LIMIT 1` cancel everything. It takes only new jobs, of a label of which it spared none.
On three nodes, one `CANCEL JOB` in mid-submission left 10, 9, 7 and 9 jobs running before, and none in four tries after.
If every job so far had finished, there was nothing to cancel, and the submission went on: [that was mended later](reading-again.md).

## Maintenance refused for a node that was back

The manual's test failed at times under load, just after a reboot. It did not in 96 reboots at a load average of over 100, so the cause comes from reading:
a node answers users at once, but another goes on suspecting it for up to five ticks, or waits for its claim. Pausing and waking a node gave the same refusal at the first try.
A request for maintenance now asks the nodes that seem down, and waits if one answers.

## Two prunings that could fall behind for good

Counts of uses were pruned only among the first 4,000 keys, so with that many versions in use no later one ever went. Timelines went at 1,000 a minute, which 17 jobs a second outrun.

## Not read

In `cluster`: `load`, `trust`, most of `rpc`, the catalog's `replicas.go` and `leader.go`, and etcd's `server.go`, `watches.go`, `port.go` and `log.go`.
In `job`: `schedule`, and most of `admit` and `plan`, which were being changed, and the service's `holdup.go` and `backlog.go`.
Nearly all of those [were read afterwards](reading-again.md).
