# What the fixes after 73ec1df cost

The bugs are in [bugs/](bugs), a file each, with its own cost. This is their sum on the main paths.

## Speed

73ec1df and the fixed code ran in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores. The cluster had four nodes, on tmpfs.
Each cell is the median of the three runs' medians, with their range.

| Work | 73ec1df | Fixed | At |
|---|---|---|---|
| `bench --log2 28`, to voltages | 0.81 s (0.72 to 0.84) | 0.68 s (0.65 to 0.80) | fe932db |
| The same with `--npol 2 --output profile --channels 512 --products 4` | 0.468 s (0.466 to 0.468) | 0.481 s (0.480 to 0.484) | 5521894 |
| `bench --log2 20 --dm 1` | 43 ms (39 to 47) | 44 ms (41 to 45) | fe932db |
| `ingest` of 2 GB | 0.68 s (0.65 to 1.47) | 0.71 s (0.66 to 0.71) | 5521894 |
| 100 ingests of 200 kB, in turn | 4.4 s (4.2 to 4.6) | 4.5 s (4.3 to 4.7) | 5521894 |

The fold is 3% slower, in every pair. That was not traced to a fix. Nothing else differs by more than the noise: the host took processor time from the runs at fe932db, so the
voltages' gain is not to be believed.

The three jobs ran again at 217b826, after reads of a record had gained two keys, and the catalog's members a check of each record. The host was noisier, and every pair of ranges overlaps.
All three together took 3% more processor time, as the host counted it.

| Work | 73ec1df | 217b826 |
|---|---|---|
| Voltages | 0.65 s (0.63 to 0.75) | 0.70 s (0.66 to 0.74) |
| The fold | 0.48 s (0.47 to 0.52) | 0.51 s (0.49 to 0.53) |
| The tiny job | 44 ms (43 to 50) | 45 ms (45 to 52) |

`BenchmarkMillionKeys` ran once on each, on a busy machine. A recovery went from 17 to 29 s, a rejoin from 4.9 to 7.4 s, and a restore from 26 to 35 s.

Not timed: separate machines, full load, ingests that are split by stream or have gaps, and starts at a year's size.

## The testers' scripts

At 817b6c1, 144 of the 146 scripts of the 134 numbered bugs said that the promise was kept. The two others, of bugs 1 and 97, wait for a state that was the bug, and so
can't tell. [changed-tests.md](changed-tests.md) has the independent check of those.
At 11ea963 two more did not pass. Bug 3's missed its moment under load, and then passed 3 of 3. [Bug 22's](bugs/022-caches-kept-room-from-jobs.md) had found more to fix.

## What testing the fixes found

Three model testers looked for new bugs in 73ec1df, and found 39, a few of them twice. Four more then read the fixes and tried to break them, and found 25. Eleven of those
were caused by a fix, and four of the eleven lost data or gave a wrong answer. So the fixes of those finds need the same treatment, and most have not yet had it.

## The whole simulation

`make sim` ran in full at 05458a3, in about six processor-hours on a busy machine. One case failed, by a race in the simulator: it closed a killed node's sockets a moment before
it marked the node as killed, and the node was taken to have ended by itself. The two steps are under one lock, which the check now takes.

## The later testers

Ten more model testers read the code and aimed, five of them at batches of fixes. Their finds are in [bugs/](bugs). The repairs that had to be repaired were mostly in three places:
embargoes of copies, Python's rule for private arrays, and the upkeep of `lost+found`.

One checked five records of 75,309 entries, the last 12,683 at 60897ae, and found no loss or wrong sample in them. Of 162 promises it checked 132 from a record, often only in part,
16 another way, and 14 not at all. Falsified replies were rejected for 111 of 113.

At 60897ae, 142 of the 146 scripts said that the promise was kept. Those of bugs 1 and 97 can't tell, as above. That of the checkpoints ran out of time on the busy machine, and passed alone.
That of a cancelled label found a race, which is fixed.

## The checks of 0.3.0

The timings are by the method above: the jobs at 12f32c8, and the ingest at d5d2b75. Every pair of ranges overlaps. No later commit is on those paths.

| Work | 73ec1df | 0.3.0 |
|---|---|---|
| Voltages | 0.64 s (0.64 to 0.68) | 0.63 s (0.62 to 0.66) |
| The fold | 0.45 s (0.44 to 0.46) | 0.48 s (0.45 to 0.48) |
| The tiny job | 43 ms (42 to 47) | 44 ms (34 to 48) |
| `ingest` of 2 GB | 0.86 s (0.83 to 1.66) | 0.86 s (0.82 to 0.89) |

The fold's median has been 1 to 6% slower in each of four comparisons, so that much is probably real. It was not traced to a fix.

| Check | At | Outcome |
|---|---|---|
| The 146 scripts of the numbered bugs | ee56bbc | 142 kept, and none broken. Bug 63's ran out of time on the busy machine, and passed alone. Those of bugs 1, 51 and 97 can't tell, and [tests](changed-tests.md) stand in for them |
| Records against the promises, by a model tester's load and checker | 5b1545b, ba1d6ae, ee56bbc | 63,832, 26,985 and 33,128 entries under faults, and nine drills each time, broke none. Most promises are checked only in part, and J6 not at all. A first run at ee56bbc was cut short by a bug in the load script, which made two jobs seem unended. It ran again with the same seed |
| Clusters stored by 0.2.0, by 73ec1df, and by one after the other | ee56bbc | Every version has its samples and checksum after the upgrade, a dump and a restore. 0.2.0's appends come back only by `catalog found` after a restore with loss from 73ec1df's backup, as the changelog says |
| 142 examples in 0.2.0's manual, and 254 in 73ec1df's | about 7959704 | Each difference has a step in the changelog |
| `make dist`, `make install` and a git URL, from a lone clone | e74118b | The README's job and the Python example run from each. The arm64 archive was built, and not run |
| `make sim`, in full | 0825906 | One case failed, by [a bug](bugs/found-brought-back-the-open-form-of-a-closed-ingest.md) that is fixed. Only its sample has run since |
| The tests of `service`, `store`, `host` and `cmd/chirpdb`, each on two cores | ee56bbc | [One test](bugs/a-test-of-caches-needed-a-stolen-task.md) failed, and is mended |

Two tests each failed once on an overloaded machine, and passed hundreds of runs afterwards: `TestMovesLeaveEachOtherTheRoomToEnd/drain` and `TestARuinedFileIsMendedFromAnOldDisk`. Their causes were not found.

Eleven model testers before those checks found about 30 bugs, of which about half were caused or missed by recent fixes.

## The checks after the last fixes

Seven more found 21, none of which lost data or gave wrong samples, but for one that a fix had just caused and that was undone. Each of the four that aimed at fixes found something, so more remain.

| Check | At | Outcome |
|---|---|---|
| The 146 scripts | 15be04b | 143 kept, and none broken. Those of bugs 61 and 76 were refused for a full test disk, and passed once it was cleared. Those of bugs 1, 51 and 97 can't tell |
| A record against the promises | 15be04b | 23,810 entries under faults, and nine drills, broke none. It checks as much as before |
| Clusters stored by 0.2.0, by 73ec1df, and by both | 15be04b | Every version is kept |
| Timings against 73ec1df, as above | 15be04b | Voltages 0.64 s (0.61 to 0.64) against 0.65 s (0.62 to 0.67), and the fold 0.45 s (0.44 to 0.48) against 0.47 s (0.46 to 0.47). The whole run, with the cluster's start and stop, took 11.3 s against 10.3, which was not traced |
| `make sim`, in full | 6577d28 | 28 of 29 shards passed. The other stopped at [a bug](bugs/the-repairer-held-its-lock-for-a-slow-disk.md) that is fixed, so its later cases did not run |

The examples of earlier manuals, the installs and the runs on two cores were not repeated.

## The fixes after 0.5.0

14654981 and b7779b4c ran in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores: `bench --nodes 4 --pin --under /dev/shm`, which checks each result.
Each cell has the three runs' medians, in order. The host took processor time from the first pair.

| Work | 14654981 | b7779b4c |
|---|---|---|
| `--log2 30`, to voltages | 2.86, 1.63, 1.56 s | 1.85, 1.77, 1.76 s |
| `--log2 29 --warmups 0 --repeats 1`, the first job | 2.14, 0.99, 0.93 s | 0.98, 0.97, 0.98 s |
| `--log2 28 --npol 2 --output profile --channels 512 --products 4` | 0.42, 0.41, 0.44 s | 0.41, 0.41, 0.46 s |
| `--log2 20 --dm 1` | 32, 27, 27 ms | 29, 27, 28 ms |

The large job's median is 8 and 13% slower in the two quiet pairs. Its quickest jobs differ by under 6%, and single jobs range from 1.5 to 3.3 s on either side, so that is neither shown nor ruled out.
On its path are the look for a recorder's fill (409, 410), a checksum of what a digest is made from, new rules of admission, and a timeline that is stored before the commit (444).
A recording that has fill is read twice, which was not timed. Nor were separate machines, a crowd, or faults.
