# What is not arithmetic

**Problem.** In a crowd of jobs, only a quarter of the nodes' processor time was arithmetic. In a burst the processors are full, so the p95 follows the rest.
The aim was to halve that rest. **It was missed:** see the end.

All runs had 45 nodes of a third of a core each, in network namespaces behind links of 600 Mbit/s, with their files in memory. Other work shared the machine's memory and caches,
so equal runs differ by a tenth. That is more than most of these changes gain, so gains are read from profiles, with the kernel in them, and scaled by each run's arithmetic.

| Processor seconds for each 100 of arithmetic | 714dcbac | With frames, and cheaper judging |
|---|---|---|
| Sockets' calls, and packets' interrupts | 44.5 | 43.6 |
| The cipher, and TLS's copies | 30.6 | 32.3 |
| Files: writes, reads, removals, sums and parity | 34.4 | 34.3 |
| The rest of storage | 15.2 | 14.4 |
| Go's scheduler and its monitor thread | 22.7 | 21.0 |
| Calls, above TLS | 20.1 | 10.0 |
| JSON | 7.1 | 6.9 |
| The collector | 11.7 | 11.0 |
| Growing stacks | 4.7 | 3.3 |
| Health and reports of load | 8.9 | 5.1 |
| Handshakes | 6.8 | 7.3 |
| Page faults | 8.1 | 19.8 |
| Tables, planning, drivers, workers, the catalog and the rest | 21.5 | 22.5 |
| All | 236 | 231 |

The first run had 108 jobs in 48 s, and 395 processor seconds. The second had 72 in 32 s, whose median had 255 tasks against 181, and the host was slower to give it pages.
The profile is flat: no function outside the arithmetic has over 5%.

## What was changed

**Nodes' calls have frames of their own.** net/http passed each call through four or more goroutines, and wrote a small one in two or three packets.
Handlers and `Peers` are as they were, and clients still speak HTTP.

| Option | Verdict |
|---|---|
| One multiplexed connection for everything | It would save most handshakes. But a slow reader needs a window, and so a copy and memory outside the budget, and one core would decrypt all of a peer's bytes. |
| Our own client, and net/http's server | It keeps the headers' parsing, and the goroutine that each request starts to watch its caller. |
| **Pipes and a trunk** | A pipe carries one call, on the caller's goroutine and one of the server's. The watch for a hang-up starts only after 20 ms. Small calls share a trunk, and a caller writes its own request, unless the kernel won't take it at once. |

| Both ends on one core, µs, three runs each in turn (`BenchmarkCall`, `BenchmarkFetch`) | net/http | Frames |
|---|---|---|
| A small call | 125-127 | 41-46 |
| A fetch of 1 KiB | 61-69 | 27-29 |
| 128 KiB | 170-179 | 115-118 |
| 4 MiB | 3,890-3,970 | 3,900-4,050 |

A reply's writes are gathered into batches below the handler, so tiles are no longer copied into a buffer first. A node of an earlier release now seems out of reach, where it gave 404 or an answer. It could not join in either case.

The first version sent a long message on a slow link again for ever: it was not yet in hand at the other end, and so seemed to have gone astray. No test had one. Requests over 32 KiB take pipes, and a line that is bringing bytes is not doubted.
The benchmark of handshakes showed a second mistake: net/http keeps the connection of a reply that is closed with little unread, and pipes did not. A long reply still holds up the replies behind it, which HTTP/2 would interleave.

**TLS sessions are resumed,** which leaves a handshake its key exchange but no signatures. A connection and one call took 1.24 to 1.29 ms against 1.72 to 1.81, with the collector kept out. **Requests for tiles** are not JSON, which was 0.3% of the profile.

**The collector** ran 386 times in 32 s, over heaps of some 20 MB. Allocation was spread over hundreds of places, none above 4%, so it was not worth chasing.
A node that collects twice within 5 s now lets garbage take what its buffers leave of the budget, up to an eighth of it or 128 MiB.
On six nodes that shared one core, the collector fell from 0.9 to 0.2 s of 15, and in the crowd from 8.9 to 2.9 s of about 265.
The larger heap is faulted in once: the crowd had a million faults against a third of that, which takes back some of the gain in a first minute. The median node peaked at 442 MB against 369, and the largest at 485, of 512 MiB.

**Judging health** compared every part with all its peers four times a second, and worded the evidence. A part that is plainly quick now needs neither. The warming of pages read six files of `/proc` twice a second, to learn whether the node had a job. Judging fell from 3.4 to 1.0 for each 100 of arithmetic.

## A job's fixed latency

A job that starts at once waited for ten things in turn. Two are commits of the catalog, and both are needed. These are milliseconds in the crowd, where every hop may wait for a node's share of its core.

| Step | Mean, p95 | Now |
|---|---|---|
| Read the input's name and version | 45, 147 | |
| Copy the picture of load | 18, 56 | beside that read |
| Price the plans | 79, 180 | |
| Ask the admitter | 23, 82 | |
| Commit the job | 36, 98 | |
| Start the driver, and build its program | 25 | |
| Join all the first workers | 106, 275 | begun beside that commit, if the same node drives |
| Read what the results' commit depends on | 43, 144 | while the tasks run |
| Write the manifest | 13, 34 | |
| Commit the results | 49, 148 | |

The early read is safe because every entry of it is a condition of the commit, as it always was. If one has changed, the job pays for one more manifest and commit. So jobs that overlap and share a result's name lose a little.
Starting the whole driver before the first commit would hide 6 ms more, but it can save the record, and watches its fence. Only its joins were moved.
In the crowd, the copy went from 18 ms to 3, the joins from 106 to 52, and the read from 43 to 0. The first read and the first commit each took 13 or 14 ms more, so all the steps went from 442 ms to 367. Each is one run, and the second had other work's changes too.

A node that is full of arithmetic already answers first, since its other threads have ten steps of nice in their favour. What its calls wait for here is the cgroup's next period.

## A lone job

Seven two-core nodes behind links of 1,600 Mbit/s ran 2^28 samples at DM 71, once with each build, in 1.27 s (1.26-1.28) before the frames and 1.23 (1.08-1.33) after. They used 88 and 86 processor seconds, and the largest peaked at 1.16 and 1.33 GB of 2 GiB.
At DM 300 they took 2.09 to 2.64 s and 2.05 to 2.23, in runs that our time limit cut short. So a lone job is no slower, and hardly quicker.

Four nodes on one core, behind links of 800 Mbit/s, ran 2^25 samples in turn with the commit before the frames. With them, the collector's pacing and the cheaper judging, the medians were 1.63, 1.82 and 1.92 s, against 2.59, 2.20 and 2.29.
The planner also chose fewer tasks in most of the later runs, which is some of the gain. The largest node peaked at 593 to 607 MB against 518, of a budget of 1 GiB.

## What failed, or was wrong

- **CUBIC for BBR.** Timers' interrupts were 5% of the profile, and these kernels pace with BBR. Seconds that are not arithmetic, over those that are, were 2.48 and 2.52 with CUBIC, and 2.67 and 2.33 without.
- **Fewer of Go's processors.** With 6, 3 and 2 for one core, threads switched 1.05, 1.07 and 1.06 million times. The guess was that idle ones cause the wake-ups.
- **A calmer monitor thread,** again ([wake-ups](wake-ups.md)). Go's `sysmon` makes 27% of all switches, and preempts a working thread with many. With `SCHED_BATCH` and 1 ms of timer slack, switches fell from 0.94 to 0.61 million,
  and that ratio was 2.40 and 2.30. So it gains about 5%, within the noise. It slowed jobs and reads on a real disk before, and needs a guess at which thread it is. [The switches](not-taken/thread-and-tcp-switches.diff) are kept.
- **"An idle cluster burns a second each second."** That was measured just after three jobs, and is probably the collection of their results too. The periodic work in the profile is about a third of it.
- **"Half of the sockets' time goes by requests."** There were only 95,000 requests in 32 s, and 1.4 million packets. Most packets are 64 KiB of data and its acknowledgement.
- **Page faults** are each node's first use of its pool, and swing from 9 to 16 s with the host. A node that stores 128 MiB takes them beforehand. These store less, so warming them too would have helped only the benchmark.
- **Not tried:** sharing tables between jobs, which could save at most half of their 1%; and orders without JSON, which is 1% too.

## What is left

The crowd of 32 s spent 210 processor seconds on what is not arithmetic before, with 23 GB sent. With all of this it spent 204, with 28 GB sent, since other changes had made its jobs wider. **So its total and its p95 (6.5 and 6.4 s) show no gain.**
The items that were changed add up to about a tenth of that time.

Half of what is not arithmetic goes by bytes: 76 of the 231 on the wire, at 2.6 ns a byte, and 34 in files. A warm byte costs 0.95 ns in the benchmark, so most of that is packets and cold memory. Only two of its copies are ours, and each is under 1% of the profile.
So the rest can't be halved without fewer bytes, and those depend on how wide a job is and where its second copy is made. What goes by calls falls with the number of tasks.

## On 75 nodes

The next profile had the wide cache and [drivers that steal](drivers-that-steal.md), before the pool replaced them. 75 nodes of a fifth of a core ran 72 jobs of 1.45 G samples in 32 s, and sent 19 GB.
Each sample of the profile is given to what caused it. "Full" is the half seconds in which a node used four fifths of its share or more, which are what a burst waits for.

| Cause | Seconds of 183 | Per cent when full | Counts |
|---|---|---|---|
| Arithmetic, with its self-checks | 36 | 25 | The jobs' own count is 27 s. |
| Series | 18 | 11 | 7.2 GB in 33,000 requests, 14,000 of them under 64 KB |
| Sent copies | 14 | 7 | 7.4 GB, of 67 jobs |
| Rows, and filling and reading caches | 16 | 9 | 3.2 GB in 10,000 requests |
| Replies' last writes, heads and routing | 13 | 6 | 120,000 requests |
| Packets that timers let go | 11 | 6 | The links' caps and the bridge are some of it. |
| Results' files on tmpfs, their sums and removal | 14 | 7 | |
| Go's scheduler, its monitor, and growing stacks | 19 | 7 | 2.7 million switches |
| Health, load, the catalog and repair | 13 | 3 | |
| Handshakes | 8 | 5 | 4,100 pipes and 1,900 trunks, at 1.35 ms |
| Tables and joins | 6 | 2.5 | 2,557 joins, for 1,298 planned places and 1,650 that had a task |
| Page faults and the collector | 6 | 4 | 100 collections |
| Planning and drivers | 4 | 4 | |
| Pings for hedges, tasks' machinery, and the counting itself | 6 | 3 | 13,900 pings |

No seal ran. The catalog's three members took another 8 s. **It is still flat, and the one change that was kept gains 0.3%.**

**Most new pipes were needless.** The guess was that they were first meetings, or had been closed as idle. None was: each went to a peer that had already been given one.
69% were finished after another pipe had served their call, since on a full node a handshake takes 50 to 170 ms. A fifth replaced pipes that a cancelled call had closed.
In [a trial](not-taken/calls-wait-for-a-pipe.diff), a job's calls wait for the pipes that exist, until together they have waited as long as the last handshake took, or a fifth of a tick. A fixed wait for each call would leave a queue of short calls on one pipe for ever.
Reads and ingest don't wait.

| One run each, in this order | Pipes made | Seconds in handshakes | p50, p95 |
|---|---|---|---|
| Before | 4,132, 4,527, 4,043 | 8.1, 8.1, 8.9 | 1.55, 3.94; 2.02, 4.10; 2.05, 3.70 |
| Calls wait | 3,314 | 6.8 | 1.51, 3.54 |
| And make one more at a time (kept) | 2,838 | 6.7 | 1.95, 3.63 |

The times are within the noise, and the second and third runs had the trials below in them. So it saves a third of the pipes, but under 1% of the time.
**It was not taken,** since no lone job was timed, and a first use of a far peer would make its pipes half as fast. It passed the tests of calls and of jobs.

**Only a node's own lines of `/proc/diskstats` are parsed,** which took reading the kernel's counters from 2.6 s to between 1.8 and 2.2.

These gained nothing that the profile could show. [The first three](not-taken/small-savings.diff) are kept.

| Trial | Before | After |
|---|---|---|
| Gathering a reply's tiles before they take their turn at the link | 1.08 s a GB served | 1.01, 1.07 |
| Growing a caller's stack in one step | 2.7 s | 2.9, 2.8 |
| Setting `SO_RCVLOWAT` without telling Go, so as not to wake its monitor | 5.0 s | 4.8, 5.5 |
| P-256 for X25519, beside ML-KEM | 0.93, 0.91, 1.07 ms | 0.97, 0.95, 0.89 |
| Huge pages for the heap | 0.7 to 1.1 million faults | 0.27 million, but all faults cost only 2 to 3 s, and such pages are hard to give back |

**Page faults swing with the host, and not with the garbage.** They took 2.9, 20.0 and 2.3 s in runs of the same jobs. Most of the 20 were in the pool's huge pages, which the host had to supply. So the collector's pacing stays, and runs should be compared without their faults.

### What is left, largest first

The gains are estimates, as parts of a full node's time.

| Gain | What | How |
|---|---|---|
| 10-15% | Bytes, which with their packets are two fifths. Jobs sent 11 a sample at every width from 4 to 32, and those planned on 4 nodes ran on 11. | Keep a job's splits and joins on the same few nodes, and move only whole stretches. Computing the copy does not help alone: a sent one costs about 14 ns a sample, as its arithmetic does. |
| 6-8% | The cipher, and four copies round it | Give the session's keys to the kernel's TLS, whose cipher uses wide vectors. These machines are built without it. |
| 3% | The filters, which are 1% of the samples and 6% of the bytes, and the slowest jobs | [One convolution for two](one-wide-cache.md#filters). |
| 4% | Handshakes | Time the trial above on lone jobs and far links, and take it. Tell a peer of a cancelled call on the trunk, and skip the rest of the reply, so that the pipe lives. Let both ends call on one trunk. Ask a home for a task's pieces in one request. |
| 2-3% | Requests for a few tiles | Send the edge series with the order, and replies under 32 KB on the trunk. |
| 2% | Joins of nodes that get no task: a third of all | Ask for digests in a call that opens no run, and only of the nodes that store the rows. That also shortens the wait for the slowest join. |
| 1-2% | Reads that are cancelled: 400 to 700 of 11,000 | Find whether they are hedges against homes that are only busy. If so, let a home that answers pings keep its reader. |
| 1-2% | Tables, at 3 ms on each node of each job | Make those of splits and of joins apart, since three nodes in ten need only one. Keep shapes from job to job. |
| 1%, or 10% of a first burst on a slow host | The pool's first faults on nodes that store little | Warm by what the cluster stores, since a wide cache gives every node work. |
| 0.3%, but it grows with the cluster | `replica.choose` may look at every segment for each piece, under one lock. | Try this node's segments, or its neighbourhood's, first. |

Upkeep and Go's scheduler look large in the total, but most of both falls where a node has time to spare.
