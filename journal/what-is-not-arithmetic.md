# What is not arithmetic

**Problem.** In a crowd of jobs, only a quarter of the nodes' processor time was arithmetic. In a burst the processors are full, so the p95 follows the rest.
The aim was to halve that rest. **It was missed:** see the end.

All runs had 45 nodes of a third of a core each, in network namespaces behind links of 600 Mbit/s, with their files in memory. Other work shared the machine's memory and caches,
so equal runs differ by a tenth. That is more than most of these changes gain, so gains are read from profiles, with the kernel in them, and scaled by each run's arithmetic.

TABLE

## What was changed

**Nodes' calls have frames of their own.** net/http passed each call through four or more goroutines, and wrote a small one in two or three packets.
Handlers and `Peers` are as they were, and clients still speak HTTP.

| Option | Verdict |
|---|---|
| One multiplexed connection for everything | It would save most handshakes. But a slow reader needs a window, and so a copy and memory outside the budget, and one core would decrypt all of a peer's bytes. |
| Our own client, and net/http's server | It keeps the headers' parsing, and the goroutine that each request starts to watch its caller. |
| **Pipes and a trunk** (kept) | A pipe carries one call, on the caller's goroutine and one of the server's. The watch for a hang-up starts only after 20 ms. Small calls share a trunk, and a caller writes its own request, unless the kernel won't take it at once. |

A reply's writes are gathered into batches below the handler, so tiles are no longer copied into a buffer first. A node of an earlier release now seems out of reach, where it gave 404 or an answer. It could not join in either case.

The first version sent a long message on a slow link again for ever: it was not yet in hand at the other end, and so seemed to have gone astray. No test had one. Requests over 32 KiB take pipes, and a line that is bringing bytes is not doubted.
A long reply still holds up the replies behind it, which HTTP/2 would interleave.

**TLS sessions are resumed,** which leaves a handshake its key exchange but no signatures. **Requests for tiles** are not JSON.

**The collector** ran 386 times in 32 s, over heaps of some 20 MB. Allocation was spread over hundreds of places, none above 4%, so it was not worth chasing.
A node that collects twice within 5 s now lets garbage take what its buffers leave of the budget, up to an eighth of it or 128 MiB.

**Judging health** compared every part with all its peers four times a second, and worded the evidence. A part that is plainly quick now needs neither. The warming of pages read six files of `/proc` twice a second, to learn whether the node had a job.

## A job's fixed latency

LATENCY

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

LEFT
