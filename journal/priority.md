# Reads and ingest before jobs

**Problem.** Beside jobs, the p99 of short reads and of ingest acknowledgements was 4 to 6.5 times quiet, and the target
is 3. Running a task's arithmetic at nice 10 had gained little ([admission](admission.md)).

All local figures are from three nodes pinned to two cores each, with storage in tmpfs. The client shared those six
cores at a high priority. The machine was shared, at load averages of 50 to 100, and the same build's throughput moved
by 20% between runs. Times are milliseconds.

A later entry, [a busy catalog](busy-catalog.md#threads), found a safe way to use the kernel's priorities.

## Where the time went

- **Arithmetic was a quarter of a loaded node's profile.** Writes to tmpfs were 18%, and reading and writing TLS 28%.
  Those run on ordinary threads, several for each task that is storing. The kernel gives each as much as it gives a
  user's request. That is why lowering the arithmetic alone did little for the tail.
- **Go had no thread free.** Of `GOMAXPROCS` = cores + 2, tasks took the cores and their transfers the rest. In a trace
  of 3 s, goroutines spent 4.7 s runnable, a third of it those woken by the catalog's replies.
- **A read asked the catalog twice, one call after the other**, and committed a pin if its node had not served that
  version lately. A short ingest asked four times and committed twice before its first acknowledgement.
- **Garbage collection was a wrong guess.** It ran once a second and stopped the world for 2 ms at most.
- **"Half of capacity" was not half.** The reads and the recorder alone took 30% of these cores, and capacity was
  measured without them. It is now measured with them.

## Options

To get enough samples, three jobs of 2^25 were kept going for 10 s, beside 50 reads and 3 ingests a second. So this is
a full cluster, not a half-full one. Quiet, a read's median was 3 to 6 and an ingest's 30 to 48. The first table has one
run a row, from the commits "Try thread priorities for all of a job's work" and "Try pausing a job's transfers while
reads and ingest are in hand". "All" is arithmetic, disk operations, and the sending and receiving of copies.

| Trial | Spare threads | Read p50, p99 | Ingest p50, p99 | Jobs a second |
|---|---|---|---|---|
| unchanged | 2 | 39, 166 | 150, 355 | 2.11 |
| unchanged, again | 2 | 37, 171 | 140, 472 | 2.09 |
| more threads only | 14 | 24, 138 | 105, 373 | 2.38 |
| the same, again | 14 | 33, 136 | 127, 297 | 2.27 |
| all as `SCHED_BATCH`, the rest with 0.3 ms slices | 14 | 33, 132 | 128, 253 | 1.84 |
| arithmetic as `SCHED_IDLE` | 2 | 14, 113 | 48, 162 | 1.92 |
| all at nice 10 | 14 | 11, 78 | 69, 235 | 2.08 |
| all as `SCHED_IDLE` | 14 | 7, 48 | 50, 112 | 1.49 |
| disk operations pause | 14 | 18, 79 | 71, 192 | 2.18 |
| the same, with 20 ms slices for arithmetic | 14 | 18, 86 | 79, 185 | 1.72 |
| the same, and tasks pause before taking a core | 14 | 13, 54 | 58, 159 | 2.10 |

Kernel priority works once it covers everything. It was still rejected. Only a privileged process can raise a thread
again, Go moves goroutines between threads, and a hog in the node's own scheduling group would starve its jobs.

**Chosen: jobs pause their own transfers** (`internal/base/priority`). It needs no privilege, and should clear the link and the
disk as well as the cores. One request holds jobs for 30 ms at most, and all together for half of the time, so a stalled
client or an endless ingest can't stop them. Three interleaved runs of each, with 6 spare threads and the catalog calls
of reads cut to one:

| | Read p50 | Read p99 | Ingest p50 | Ingest p99 | Jobs a second | Idle cores, % |
|---|---|---|---|---|---|---|
| before | 37, 36, 43 | 169, 163, 130 | 151, 191, 149 | 331, 500, 333 | 2.07, 2.43, 2.21 | 15, 11, 9 |
| **kept** | 12, 13, 16 | 66, 84, 72 | 69, 83, 98 | 156, 279, 212 | 2.42, 1.98, 2.05 | 14, 15, 13 |
| with long slices | 13, 13, 14 | 62, 70, 94 | 70, 75, 91 | 153, 186, 224 | 2.06, 2.09, 2.17 | 15, 15, 10 |
| and a pause before each core | 13, 13, 12 | 58, 56, 66 | 73, 73, 79 | 168, 216, 201 | 1.94, 1.95, 2.17 | 18, 16, 13 |

Jobs lost 4% on average, which is inside the noise, and the cores were idle 2.5 points more. Long slices again gave
nothing. The pause before each core took a fifth off the reads' tail and perhaps 5% off jobs, and was left out.

Letting requests hold jobs for four fifths of the time, not half, was tried in `bench mixed --log2 24`. Reads' p99 was
92 and 73 against 105 and 36, ingest's 358 and 237 against 264 and 110, and capacity 3.0 and 2.5 against 3.1 and 3.3.
It was dropped. In those two runs of the kept build, with one size of job, reads were at 2.7 and 1.4 times quiet, ingest
at 2.3 and 1.7, and jobs at 3.9 and 3.2 times alone. Chance made the second run's load only 0.39 of capacity.

## Small jobs on a busy node

The gate let tasks in by due time, but three things undid that. Cores were handed out in order of arrival, at least three
times a task. A small job waited for a slot at each stage. And a job was due at twice its predicted time, which includes
its predicted waiting, so a large job that ran late came before every newcomer.

Now a task counts only those that are due no later than itself, for slots and for cores, up to twice the limit. A job is
due after 8 times its length on idle nodes. In a simulation of one ideal server at half load, with sizes 1, 4 and 16
arriving 4:2:1, the p95 over the time alone is:

| Order | Small | Middling | Large |
|---|---|---|---|
| first come | 24.3 | 6.9 | 2.5 |
| equal shares | 4.8 | 4.6 | 4.2 |
| due at 2 lengths | 2.0 | 2.6 | 2.9 |
| due at 8 lengths | 1.3 | 1.9 | 3.2 |
| least work left | 1.6 | 2.0 | 3.2 |

So when every job fills the cluster, as on three nodes, 3 for all sizes is about the limit of any order. Eight was taken
because here overtaking is far from ideal, which costs the small jobs most. No other factor was measured.

## Where it stands

`chirpdb bench mixed --log2 22,24,26 --for 40s`, two runs of each, alternately and with the same client:

| | Read p99, quiet | Loaded | Ingest p99, quiet | Loaded | p95 seconds of the three sizes | Capacity |
|---|---|---|---|---|---|---|
| before | 29 | 420 | 61 | 1,056 | 3.5, 4.7, 5.2 | 3.5 |
| after | 18 | 116 | 42 | 298 | 0.6, 0.8, 3.9 | 4.1 |
| before | 25 | 465 | 78 | 913 | 1.1, 3.9, 6.9 | 4.0 |
| after | 37 | 190 | 92 | 404 | 1.0, 1.5, 4.4 | 3.9 |

Alone, the jobs took 0.07 to 0.10, 0.18 to 0.26 and 0.7 to 0.9 s. **Both targets are still missed here**: reads and
ingest are at 4 to 7 times quiet, and jobs at 5 to 15 times alone. "After" also has that hour's changes to the planner
and the scheduler. With the recorder at an eighth of its rate, which is nearer a large cluster's share, four runs gave
1.7, 3.4, 5.6 and 9.5 times quiet for reads, and 1.4, 2.7, 5.2 and 5.8 for ingest. Their loaded p99s were 31 to 104 and
109 to 327, where three runs before gave 92 to 188 and 257 to 400.

One run on 58 separate two-core machines, with the pauses in, gave 3.8 times quiet for both, and 3.5, 1.9 and 1.5 times
alone for 2^26, 2^28 and 2^30. Its client had two cores and was itself full, probably of the recorder's generator, which
now runs beforehand.

The slowest jobs of a run with a size of 2^21 spent up to 0.15 s in planning, which takes 6 ms when quiet. At that size
a job is a chain of calls between busy nodes, and only users' reads and ingest are given way to. The catalog's own work
is not: a member that held its jobs half of the time would be the slow holder in every exchange. That was not tried.
