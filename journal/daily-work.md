# Daily work: finding, sets of jobs, plots and SQL's rows

All times are single runs on a busy machine with three local nodes, and so are good to about a third.

## Sets of jobs

**Problem.** A night is 200 scans, and a user may queue 100 jobs. So each night needed a script that retried, and that kept 200 IDs.

We weighed a record for the set in the catalog, which a node would feed into the queue. It would let the submitter leave at once, but it is a
second queue with no limit, which needs its own recovery, and nodes can't run tempo2 for `--par`. We did not build it. A set is instead a label on
ordinary jobs, which their results keep, and the submitter does the waiting. A key for each input makes the command safe to run again.
In SQL a query stands for a name or an ID, so one form serves submitting, waiting, cancelling and dropping, and its columns give each scan its own DM.

**Cancelling while the submission goes on.** The first rule was to stop if the newest job was found cancelled after a wait for room. Tried on a real
cluster, a cancellation after 5 s stopped 38 of 200 jobs, and the rest were submitted and ran: the queue was never full, so there was no wait.
Checking the newest before every submission would not do either, since it is always newer than the canceller's list. The submitter now watches its oldest
unfinished job, which a cancellation of the label must reach. That costs at most two reads a job. It then stopped within the 0.8 s that the cancellation took, at 31 of 200.

**Dropping** was the worst gap between the three ways. SQL drops in one transaction. The others dropped one result at a time, waiting for the catalog's disks.

| Seconds to drop 200 results | Command | SQL | Python |
|---|---|---|---|
| One at a time | 6.1 | 2.6 | 5.7 |
| Eight names at once; SQL unchanged | 0.39 | 1.8 | 0.59 |

## Finding

Conditions are tested on the node, a page at a time, so that only matches cross the network and no call runs long. An index of header keys
would need an entry for each key of each of a search's 1,024 results, in the commit that users wait for. We have none: searching a million versions of 50,001 names takes 2.9 s.
`count(*) FROM signals` did that same reading. A query that wants only names and versions now reads the names' heads, in 0.23 s.

## SQL's rows

`power()` had been reported at 127 ns a value with 16,384 channels. We could not reproduce that: with long bins it took 2.8 ns of processor time with one channel,
and 3.0 with 16,384. With bins of 39 samples it took 27, since each channel's bin is a row. So the cost is the row's, as in `samples()`.

| Processor ns | `max(re)` of `samples()`, a row | the same, 16,384 channels | `power()` in bins of 39, a value |
|---|---|---|---|
| Before | 1,180 | 1,590 | 27 |
| Only the columns that the engine asks for, but two new columns | 1,060 | 1,130 | 34 |
| And only those in the subquery | 590 | 810 | 21 |

The first change gained little, to our surprise. A profile showed every column still being computed: a function is wrapped in a subquery, so that a join calls it once,
and that said `SELECT *`. The engine alone takes 280 ns a row (`BenchmarkRow`), which is the floor unless it is replaced. With `SELECT *` nothing is gained.
Fetches also grow now, from 2^16 samples to 2^21, so that wide signals' rows are not read again for every 8 samples. Their wall time went from 2.3 s to 1.6 for 2^21 rows.

## Times

`recording_time` could be found by following a result's inputs, but those are dropped and expire. So each result keeps its recording's start, and only older results are followed.

## Plots

A pulse is the best boxcar, in widths that grow by a third, which loses under 7% of a square pulse's signal-to-noise by arithmetic. A zoom to that alone would hide an interpulse,
so the view reaches to the farthest run of the same width that has a signal-to-noise of 6. The noise is measured away from the pulse, after clipping at five
median deviations: choosing the quietest window would flatter the result.

A range of 1,024 DMs (`4.45:55.6:0.05`) gave one start, one length, and no name longer than `trial.dm55.55`.

## Checkpoints

From Python and from SQL, a job of 1.9 s with `checkpoint = 0.3` saved all its 249 tasks, and the two results were equal. In another run the first job on a fresh cluster, of 1.3 s,
saved none. Sections are cut by the predicted time, so that was probably a low prediction.

## Small things, for 0.4.0

- Python's `export`, `plot`, `sql` and `ingest_files` run the command. The formats and figures are thousands of lines of Go, and a second copy would drift.
- tempo2 runs for up to eight inputs at once. Folding 16 short scans by one ephemeris took 9.0, 10.6 and 7.8 s, against 43.5, 20.7 and 21.8, in turn on a busy machine.
- A sweep made a last sub-integration of a few milliseconds. Dropping those frames would lose data, so a remainder of up to 5% now joins the last one.
- PSRCHIVE's warning about `RA_SUB` is of its own making: our archives have the column, and what `psradd` writes lacks it. Adding the other pointing columns was not tried, since we know no parallactic angle, and a 0 might be believed.
