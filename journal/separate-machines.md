# Finding the bottlenecks on separate machines

Sixteen two-core virtual machines, whose traffic goes through tunnels on the same cores; 2^30 8-bit samples, a sweep of
2^20, evenly stored. A plain all-to-all gave about 219 MB/s into each. Times are of warm jobs, one to four runs each.

| Step | How it was found | Transposes (s) | Blocks (s) |
|---|---|---|---|
| Baseline | | 11.5 | 6.1 to 7.7 |
| Direct I/O, and 16 holders asked at once | 48% of a node's profile was `write` into the page cache. A virtual machine pays about 1.8 s to touch a fresh GB: `dd` with fsync ran at 240 to 350 MB/s, and with `O_DIRECT` at 1.7 to 4.6 GB/s. | 8.8 | 4.6 to 4.8 |
| Two more slots a node | 22 to 38% idle in the storing stage. Blocks took 4.8 to 4.9 s with 3 slots, 4.5 to 4.6 with 6 and 4.2 to 4.5 with 10. | 8.7 to 9.0 | 4.1 to 4.5 |
| The second copy computed, not sent ([second-copy](second-copy.md)) | A wire byte costs about 5 ns of CPU, so the mirror's 8 cost more than the arithmetic. | 7.6 | 2.3 to 2.4 |

What is left is CPU: 30% user, 40% system and 15% stolen, the last two mostly the tunnel.

## Wrong guesses

- **That disks were slow.** The design's 200 to 310 MB/s of synced writes was the page cache's cost, not the disk's.
- **That computing a block twice would gain little here.** A sum of CPU costs said 86 ns a sample against 100. It gave
  2.5 s against 4.5, since the tail of large transfers to one random node went too.
- **That finer tasks are free.** One plan with 2,048 tasks a stage took 3.35 s over the rows, against 2.5 s with 1,024.
  The model's costs of a request and a tile were raised 2.5 times.

A cluster's first job takes about 2 s longer, faulting in its buffers, so the pool keeps idle memory for two to four
minutes. That is at odds with a small idle node, and the jobs' p95 was put first.

## Seventy-five nodes, on one busy machine

More than 17 machines could not be had, so `bench/namespaces.sh` put 75 nodes behind links of 200 Mbit/s on one machine,
which had a load average of 100 to 160 on 32 cores. The times say little: a 2^27 blocks job that moved one byte a sample
still took 2.4 to 3.6 s, all of it waiting for processors. Transposes took 7 to 37 s against a floor of 2.3 s. It did show
two things.

- **Evictions fed on congestion.** Complaints of a slow holder added up over a stage, so on uniformly congested links
  healthy nodes were evicted, and 179 of 1,088 tasks redone in one job. A holder must now also have four times the others'
  mean of complaints. Jobs on that machine still redid up to 68 of 576 tasks afterwards, perhaps rightly, as its nodes were
  starved unevenly.
- **Fewer requests in flight did not help.** On 16 nodes behind 100 Mbit/s, 2^25 took 5.7 and 6.1 s with 16 holders asked
  at once, and 5.4 and 6.8 s with one. TCP timed out about 300 times a node either way.

Packed on 3 of 300 segments with paired mirrors, blocks took 3.5 and 6.3 s, and the naive plan 15.3 s.

## The same on a quiet machine

With the machine to itself and the eviction rule mended, the picture changed: at 2^28, transposes took 1.1 to 1.35 times
the floor when even, and 1.09 and 1.18 times when packed (the table is in `docs/performance.md`). So most of the sixfold
loss above was the busy machine, and the guess that wide exchanges collapse was wrong at this size. Two jobs in six still
evicted a holder, redoing 18 and 9 of 1,088 tasks.

One loss is real. Packed blocks with a forced spread over 32 nodes was predicted at 2.8 s and took 7.9 and 8.9 s, moving 2.9
bytes a sample out of six slow links. The next job moved 0.6 and took 2.2 s, presumably because the holders kept most tasks.
With computed copies and slow links, idle nodes seem to steal tasks that are dearer to move than to wait for. See
[measured-scheduling](measured-scheduling.md).

## To do first on 75 quiet machines

1. That stealing, and wide transposes at full link speed. Requests shrink with the width, and a cold cluster shakes hands some 20,000 times. If that shows, fetch
   for several tasks in one request, and bound a node's bytes in flight rather than each task's requests.
2. The floor, even and packed, at 2^30 and 2^33; `bench mixed`; `bench ingest` from many clients.
3. `bench stream` at 16, 75, 300 and 1,000 nodes ([scale](scale.md)).
