# Admission

The rules described here were replaced by [deadlines](deadlines.md).

**Problem.** Jobs differ 128-fold in size, 60 users share the cluster, and the admitting node can change at any time.
Small jobs must not wait behind large ones, and large ones must not starve.

Admission is a pure function of the job list, so nothing is rebuilt on a change. With 1,000 jobs queued a decision takes
0.3 ms on a shared machine.

## Policies

All figures are simulated (`go test ./internal/job/admit -run Compare -v -compare`). There are 75 nodes. Jobs of 2^26, 2^28,
2^30 and 2^33 samples make 50, 30, 17 and 3% of arrivals, and take 0.4, 1, 3.3 and 23 s alone. Running jobs share the
nodes equally and lose nothing by it, which flatters policies that run many at once. "Flood" is the fraction of jobs
that three users send in bursts of 20. The runs last 40,000 s at half load and 3,600 s at triple load.

The four times are p95 seconds from submit to end, of the jobs that were not refused. "Others" is the p95 slowdown of
the 57 other users, with a refusal counted as infinite. "Done" counts jobs by size while arrivals went on.

| Load, flood | Policy | 2^26 | 2^28 | 2^30 | 2^33 | Others | Done | Refused | Busy |
|---|---|---|---|---|---|---|---|---|---|
| 0.5, 0 | first come | 22.6 | 23.3 | 26.2 | 59 | 34.2 | [8710 5309 2967 538] | 0 | 0.52 |
| 0.5, 0 | all that fit memory | 0.8 | 3.2 | 12.6 | 70 | 3.1 | [8710 5309 2967 538] | 0 | 0.52 |
| 0.5, 0 | smallest first | 9.1 | 14.7 | 22.4 | 66 | 13.5 | [8710 5309 2967 538] | 0 | 0.52 |
| 0.5, 0 | ours | 0.7 | 2.6 | 10.3 | 76 | 2.4 | [8710 5309 2967 538] | 0 | 0.52 |
| 0.5, 0.3 | first come | 39.3 | 40.3 | 41.8 | 74 | 59.2 | [8834 5358 3043 554] | 0 | 0.53 |
| 0.5, 0.3 | all that fit memory | 15.7 | 19.4 | 34.4 | 88 | 14.7 | [8839 5360 3041 554] | 0 | 0.53 |
| 0.5, 0.3 | smallest first | 11.5 | 16.9 | 32.6 | 88 | 17.6 | [8839 5360 3044 554] | 0 | 0.53 |
| 0.5, 0.3 | ours | 2.6 | 9.4 | 28.3 | 102 | 2.7 | [8839 5360 3044 554] | 0 | 0.53 |
| 3, 0.85 | first come | 722.6 | 723.6 | 729.7 | 766 | 1801.1 | [1574 939 515 94] | 5629 | 0.99 |
| 3, 0.85 | all that fit memory | 740.8 | 742.5 | 765.0 | 819 | 1829.7 | [1588 962 513 95] | 5569 | 1.00 |
| 3, 0.85 | smallest first | 5.3 | 22.0 | 884.1 | 4081 | 253.7 | [3131 1900 876 0] | 3048 | 0.96 |
| 3, 0.85 | ours | 12.6 | 229.5 | 2261.4 | 2992 | 8.8 | [2373 1429 552 67] | 4603 | 1.00 |
| 3, 0 | first come | 1218.3 | 1218.9 | 1223.5 | 1255 | +Inf | [1605 980 536 88] | 5196 | 0.99 |
| 3, 0 | all that fit memory | 1193.9 | 1201.4 | 1218.1 | 1261 | +Inf | [1670 1049 572 82] | 5032 | 1.00 |
| 3, 0 | smallest first | 3.9 | 7.3 | 2172.2 | 6404 | +Inf | [4071 2500 651 1] | 1182 | 0.96 |
| 3, 0 | ours | 2.6 | 1072.4 | 3749.8 | 4966 | +Inf | [3439 1968 481 50] | 2463 | 1.00 |

Ours limits concurrency only among jobs of about one size, and orders by the user's recent work. Smallest-first alone
fails because a small job still waits for the large ones that are running. Starting all that fits in memory is nearly as
good as ours until a burst fills the memory. The price is paid by the largest jobs: 76 s against 59 s at half load.

At half load without bursts, 2^26 and 2^28 are within three times their time alone, and 2^30 and 2^33 just miss (3.1
and 3.3 times). With bursts, the flooding users' own jobs miss it by far, while the other users stay at 2.7.

## A wrong guess about ageing

The first version divided a job's size by the square of its wait (commit "Simulate admission with waits that shrink a
job quadratically"). Under lasting overload the small jobs in the queue age too, and a large job starved: one 2^33 job
finished in an hour at triple load. Halving the size each minute makes the order of two jobs independent of the present
time, and 50 finished.

Ageing from submission also let an old burst outrank everyone else. So against other users a job ages only from its
owner's last start of a job of like size or larger. Together, the two changes took the other users' slowdown in a flood
from 127 to 8.8.

## The cost of a long queue

At triple load a real cluster did 64% of its capacity, and took 0.36 s to refuse a job. Each submission, and each start
after a wait, read and decoded every queued job. A job was planned before the queue's length was checked. Each waiting
client asked the catalog about eight times a second.

The admitter already has the queue decoded, so nodes now ask it, and use the catalog only between admitters. A refusal
comes before planning. A wait for a queued job is held at the admitter, and the client renews it every 2 s, not 0.25 s.
The other option was a copy of the queue on every node. It was not built, because each change would go to all of them.

The figures below are from `bench mixed` on 6 nodes pinned to two cores each, with the clients on the same cores and
storage in tmpfs. Other work shared the machine and at times those cores. Each row is one run, in the order given, and
arrivals last 9 to 14 s. Times are in seconds.

| `--load 3` | Jobs | Capacity | Done | Share | Refusals, p50 and p99 | Reads, p99 | Ingest, p99 |
|---|---|---|---|---|---|---|---|
| before | 2^22, 2^24 | 10.1 | 8.7 | 86% | none | 0.215 | 0.463 |
| after | 2^22, 2^24 | 13.4 | 11.2 | 83% | none | 0.179 | 0.341 |
| before | 2^20, 2^22 | 36.9 | 24.7 | 67% | 0.581, 1.037 | 0.504 | 0.963 |
| after | 2^20, 2^22 | 39.1 | 31.2 | 80% | 0.011, 0.067 | 0.071 | 0.232 |
| after | 2^20, 2^22 | 44.5 | 35.2 | 79% | 0.008, 0.036 | 0.055 | 0.140 |
| before | 2^20, 2^22 | 37.8 | 20.2 | 54% | 2.208, 3.284 | 1.477 | 3.320 |

The guess that the queue was the whole loss was wrong. With the larger jobs the queue never filled, reading it took 1 to
4% of a node's profile, and the change gained nothing that shows through the noise. The last fifth was probably
the benchmark's own: capacity was measured without the reads and ingest that run beside the mix, and on three nodes
those take 30% of the cores. With them running in both phases, three nodes at `--load 3` did 20.0 jobs of 2^20 and 2^22
a second against a capacity of 20.3, and refused 439. With 2^22 and 2^24 they did 8.7 against 6.3, which shows how much
the shared machine's speed moved. The recorder ran at an eighth of its rate. No node passed 800 MiB of its 1,024, but in
two of some ten runs at half load the fullest reached 1,220 and 1,250, and in one before these changes 1,190. Why is not
known.

## Skipping the queue

A job that need not wait used to be written as queued, seen by the admitter, and written again as running, while its
client polled the catalog. Now the admitter is asked first, and keeps room for a second. Deciding at the submitting node
from its copy of the queue would save that call, but every job of a burst would see the same empty cluster.

Calls to the catalog for each job, counted over some 300 jobs of 2^20 on 12 nodes (`bench stream`):

| | Reads before | After | Commits before | After |
|---|---|---|---|---|
| Submit | 5 | 4 | 1 | 1 |
| Start, supervise and wait | 2.4 | 0 | 1 | 0 |
| Publish, then keep the timeline | 1 | 1 | 2 | 2 |
| The benchmark's check of the result | 3.6 | 2.3 | 1 | 0 |
| Its drop, the purge and collection | 9.0 | 7.5 | 1.7 | 1.8 |
| All, with background work | 22.1 | 15.7 | 7.0 | 5.0 |

On 20 nodes that shared six full cores, the median time queued fell from 19 ms to 2. Throughput there is set by the
workers, and did not move (29.9 and 28.6 jobs a second); planning and commit rose from 42 and 32 ms to 58 and 40, in
one run each. The leader's ceiling was not measured again, and nothing was run at 1,000 nodes.

The timeline's commit stays apart, because it also records a time that includes the publishing transaction. A node that
holds a wasted attempt's files makes four more reads to collect them, so wide jobs with many spares cost the most.

## Priority for reads and ingest

At half load, the p99 of short reads and of ingest was 4.5 to 5.8 times quiet. The guess was that they wait behind
arithmetic. Two cures were built (commit "Try lower priority and longer slices for computing tasks"). One runs each task
on its own thread at nice 10, which ends with the task because it can't be raised again. The other gives a computing
thread a 20 ms slice, which keeps its share and should let other threads go first. Three runs of each, interleaved:

| `--load 0.5` | Reads, p99 in ms | Over quiet | Ingest, p99 in ms | Over quiet |
|---|---|---|---|---|
| unchanged (kept) | 67, 90, 51 | 3.2, 5.3, 1.5 | 193, 221, 199 | 4.0, 6.5, 4.0 |
| nice 10 | 54, 60, 53 | 1.9, 3.8, 2.5 | 116, 127, 152 | 2.1, 3.3, 2.6 |
| long slices | 67, 69, 94 | 1.6, 2.8, 3.0 | 148, 163, 185 | 2.1, 4.2, 3.9 |

The quiet p99 is the worst of about 60 reads, and ran from 16 to 41 ms, so the ratios are weak evidence.

Nice 10 took a third off ingest, but it is unsafe as a default. A spinning thread beside one hog in its own scheduling
group got 49% of a core at nice 0, and 11% at nice 10. On a kernel that doesn't group by session or service, one hog
would thus slow tasks nine times, while the planner expected two. Long slices are safe, but gained nothing on reads and
a fifth on ingest, too little in this noise for code that only recent Linux heeds. Values between 0 and 10 were not tried.

The guess was at best partly right. Under overload, tasks' own threads were only 17 to 25% of a node's profile. Much
of the rest was writes and TLS on threads that reads and ingest share, which neither cure touches.

## Weak points

- Reads and ingest still miss the target of 3 times quiet: see [priority](priority.md) for what was done next.
- The queue's limits are checked against a copy that may be a moment old, so a burst can pass them by a few jobs.
- When all users overload the cluster, the queue fills with large jobs and small ones are refused with the rest.
- Reservations are totals over the cluster. One node can still fill up, and then spills.
