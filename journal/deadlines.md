# Deadlines, and one place that picks nodes

**Problem.** With 60 users on 75 machines and the processors half idle, 0.2.0's p95 was 18.7 s for jobs that take a few seconds alone. A job that needs 2 s on all
nodes got 4 nodes and took 42 s. One user's flood took the others' median from 12 s to 70. In one run, 46 jobs on a packed signal never moved it.
Each job planned alone, from a picture that lacked the others' starts, and about 73 constants and nine adjustments to the price tried to make up for that.

## The designs

These figures are from a prototype simulator: p95 seconds on 75 two-core nodes, with half of the jobs in bursts of 16. Differences under 10% are noise.

| Design | p95 | With hogs and kills | Beside a flood | Jobs an hour | Rate a core on 1,000 nodes |
|---|---|---|---|---|---|
| Each job plans alone | 5.5 | 6.4 | 15.3 | 8,710 | |
| Fixed blocks of 15 nodes | 6.2 | 7.5 | 12.2 | 8,580 | 89% |
| Central dispatch, task by task | 6.4 | 8.3 | 6.9 | 6,940 | 53% |
| **Deadlines, nodes picked in one place** | 4.9 | 5.5 | 5.7 | 9,240 | 87% |
| the same, but fair shares by user | 6.7 | 7.8 | 13.2 | 8,060 | |
| least attained service | 6.7 | 8.1 | 97 | 8,160 | |
| least remaining work | 4.7 | 5.9 | starves | 8,710 | |
| links and disks unordered | 5.2 | 6.0 | 6.4 | 9,390 | |
| growing onto idle nodes | 4.7 | 5.5 | 5.6 | 8,980 | |
| random nodes | 4.6 | 5.7 | 8.7 | 8,490 | 54% |
| always the quickest width | 4.2 | 5.1 | 5.1 | 9,220 | 46% |

## Who computes what

The prototype's admitter ran the whole cost model. The real one takes 40 to 90 ms at 1,000 nodes, and needs the input's manifest, so one node could not run it for 30 jobs a second.
The submitting node therefore prices every plan for an idle cluster, and sends that list. A plan names no nodes, only how many holders of the input and how many others,
which is all that its locality depends on. The admitter adds the queue and picks nodes in 0.9 ms, with 1,000 nodes and 100 jobs. The list stays in a queued job's record, so a new admitter needs nothing else.

## Each part alone

`BenchmarkTraffic` in `job/admit` runs the real planner and admitter on 75 fluid nodes. Its jobs are dearer than the prototype's, so compare rows only. Slowdown is the p95 of time over time alone.

| Change | Slowdown, no bursts | Bursts of 16 | Beside a flood | Jobs an hour |
|---|---|---|---|---|
| **None** | 1.57 | 5.11 | 1.57 | 6,081 |
| Deadlines ignore the user's other jobs | 1.52 | 4.86 | 63.5 | 6,063 |
| Due after 2 lengths, not 8 | 1.72 | 7.37 | 2.32 | 6,088 |
| after 32 | 1.57 | 5.11 | 1.57 | 6,072 |
| Others' delay weighs 0, not 2 | 1.54 | 5.86 | 1.60 | 5,412 |
| 1 | 1.54 | 5.21 | 1.60 | 6,039 |
| 4 | 1.83 | 4.91 | 1.85 | 6,196 |
| Start at 0.25 s of earlier work, not 1 s | 1.63 | 5.05 | 1.57 | 5,750 |
| Start whenever memory allows | 1.57 | 4.93 | 2.71 | 6,078 |
| Work summed over each node's scarcest resource | 1.63 | 5.65 | 1.60 | 5,163 |

The last row was the first version. It counted a holder's link as if the whole node were busy, so narrow plans looked wasteful, and 128 nodes gave 65% of the rate of 16.

## Rules that became prices

- **Always relaying a spread transpose**, as the prototype did, took 1.04 s against 0.90 on 16 simulated nodes, and 1.39 against 0.84 with scattered mirrors. Both ways are now priced.
- The rules for a transpose's widest width and for relays both stood for handshakes. A new connection now has a price, and a 2^26 transpose on 1,000 nodes takes 64, where it took 128 without.
  That price, 1 MiB of handling, is the old rule's threshold, and has not been measured by itself.
- **Replanning in mid-job** went, and four simulated cases with hogs that move after planning fell to between 1.2 and 1.8 times the best forced plan. The nodes were not the cause, but the list of
  those that should get no second copies. The admitter now answers each report with that list, and the worst case is 1.16.

## Links

A later job's write stands aside only while four earlier ones are in hand, and for 30 ms at most. Strict order was not built: a write may be waiting for its receiver, and the link would then stand idle,
and a starved read is taken for a slow node's. The gain from ordering links and disks is within the prototype's noise, and has not been measured on real ones.

## Packed signals

A signal that was placed by hand may not be moved by others' jobs, and packed ones nearly always were. Keeping rows where a job happened to fetch them would need a directory, and a narrow job would leave them packed again.
So each batch has a home, by its place in the signal, and reads go through that node's cache. The holders send each batch once, however many jobs and twins ask at once.

Twenty jobs in turn by four users, of 2^26 samples, on 12 nodes in namespaces with 400 Mbit/s links. The machine was heavily shared, and each figure is one run.

| Signal | Before | After |
|---|---|---|
| even | 30.4 s | 33.1 s |
| packed on two nodes | 56.6 s | 28.4 s |

## One machine

On the same 12 nodes, `bench mixed` at 0.8 jobs a second gave a p95 of 2.7 s against 4.1 before, and a median of 1.0 s in both. A job of 2^16 on four idle nodes had medians of 40, 50 and 33 ms, against 40, 51 and 47.

With bursts of jobs and ingests, both builds held some jobs for 60 to 100 s, and then ran them all at one moment. Those were the jobs that wait for the admitter to see their records, so its watch of the catalog had probably stalled.
It now reads the queue again when an offered job is overdue there. The cause has not been confirmed; [a busy catalog](busy-catalog.md) has what was found later.

Planning 16 and 64 DMs of 4,096 channels takes 0.11 and 0.47 s for voltages, and 0.5 and 2.7 s for profiles, nearly all in building programs.
Profiles of one channel are still worse than linear: 0.06 and 0.7 s.

## The rules as built

A job's length is its time on an idle cluster. It is due eight times its length after it was submitted. Each of its user's other unfinished jobs
adds to that length: its own length, or this job's if that is less.

With many users' batches queued, or on a slow cluster, work falls due faster than it is done. So that small jobs still pass it, these times are by a clock that slows down
once some job has under four of its lengths left. With 24 users it then runs at a 24th of the true speed, plus the length of each new job whose user has no other. It catches up as the queue shortens.

Short tasks that must run where their rows are get only their own stage's share of the job's time.

In `price = wait + seconds + 2 × users × work / nodes`:

| Term | Meaning |
|---|---|
| wait | the work that is due earlier on the plan's nodes; a transpose waits for the busiest of them, and other jobs for the mean. A node that is short of memory must first end all its jobs, and holders must first send the rows that are due earlier |
| work | its node-seconds: those of processors and links, added in quadrature, or of disks if that is more |
| users | how many users have other unfinished jobs that are due before this one, or within 8 of its lengths after it. While there are more than over the last 10 s, those with shorter, earlier jobs count for less, since they will soon be gone |

At each width a job gets the nodes that would finish their share soonest. The delay to others is also added to the price of moving a task between the job's nodes, so on a busy cluster fewer move.

A job also waits while its own user's jobs would keep its nodes busy for over half its own time, or a quarter of a second if that is more. Other users' jobs pass it meanwhile.
So only a few jobs of a large batch run at once, which is as quick for the batch, and leaves the nodes free to answer others.

A job reserves its memory on all its nodes at once, and waits until it can. It may take half of what is free, so that a smaller job still fits, and none that is due
later passes it meanwhile. A running job never waits for memory: what does not fit spills to disk, where it has only the room that results have.

## Two faults at full load

Both have since been [mended](bugs/jobs-at-full-load.md).

**Too few nodes.** Each present user stands for one to come, however small their job, and a job never widens. Beside sixty jobs of 2^24 on 75 nodes, one of 2^30 gets 8 nodes and is priced at 5.6 s.
The others end in 2.7 s, and it would then take 1.5. Refusing slow plans is the obvious cure, but narrow plans do less work, so it raises the p95.
These are three seeds of `admit`'s simulation, with 400 jobs of 2^26 to 2^30 hashed samples, four a second, half of them in bursts of 16.

| Plans refused | p95, s |
|---|---|
| **None** | 40.2, 22.7, 41.3 |
| Over twice the job's length | 46.5, 24.3, 49.0 |
| Over 1.5 times | 60.2, 34.1, 63.0 |

A cure would have to widen a running job as nodes fall idle. That was not built.

**Waiting behind a job that lacks room.** Letting others pass [showed no gain](a-core-among-a-thousand.md#what-was-tried-in-the-model).
