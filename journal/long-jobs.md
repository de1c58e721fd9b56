# Long jobs: sections and checkpoints

## The problem

A job's only state was its record and what its workers held, so a restart of the whole cluster cost all of it. And the driver, the scheduler
and each worker kept something for every task and every piece. A fold of 2^42 samples in two polarisations has 5.2 million tasks and 2.1 million pieces.

## The options

Only the last was built. The others were weighed by reasoning.

| Option | Why not |
|---|---|
| Workers sync their reports and tiles | Every job pays, one lost disk loses some, and memory still grows with the tasks. |
| Cut the recipe into jobs on stretches, and join their results | A cut-out is not the whole transform, since the band's edge rings for ever. Each output would need its own join, and the bytes would depend on the cuts. |
| **Cut the program's own tasks into sections** | No method changes, the scheduler sees an ordinary small program, and the bytes are those of the uncut job. |

A section repeats the tasks of streamed stages that it shares with its neighbours, and saves the tiles of the others. One rule says which: a stage is
repeated while one task of the next needs under an eighth of a section's work. It knows no method, and gave these passes, in two polarisations at DM 71 on 150 cores:

| Output | Samples | Passes, with their sections | Saved |
|---|---|---|---|
| Voltages | 2^37 | decimate 1, edge 1, split and join 3 | 26 MiB |
| Voltages | 2^42 | decimate 5, edge 1, split and join 76 | 86 MiB |
| Profile, one channel | 2^42 | the same, then reduce 1 | 1.0 GiB |
| Profile, 512 channels | 2^42 | detect and four merges 49, merge 1, reduce 1 | 2.5 GiB |
| Filterbank, 512 channels | 2^40 | detect and reduce 12 | nothing |
| The same | 2^42 | detect 49, reduce 1 | 256 GiB, as much as the result |

Tiles are saved by tasks of their own, a thousand to a file and ordered by tile number. A file for each task would be 730,000 files, and in the order of tasks each
reducer would read a little from everywhere. Checkpoints are a chain, so that the record does not grow. They are files of the job's own, so the
collector, cancellation and restores needed no change.

## Measured

Three local nodes on a machine with a load average of 40 to 70, so trust processor time more than wall time.

| A fold of 2^30 samples, medians of 3 alternating runs | Uncut | A section for each predicted second |
|---|---|---|
| 512 channels: processor seconds, and wall seconds | 28.0, 10.9 | 31.1, 12.2 |
| One channel | 59.3, 18.9 | 63.1, 21.2 |

So a section costs 0.1 to 0.3 s, which is about 1% of the usual 30 s. Cut and uncut results had the same checksums. On 1,000 nodes the bound of 65,536 tasks will make
sections of a few seconds, and a sweep near a node's share of one will cross the wire more. Neither was measured.

With all three nodes killed at once, 37 of 85, 22 of 66 and 62 of 122 tasks had been saved (voltages, a filterbank and a profile), and exactly the rest ran afterwards.
On seven nodes, three of which came back a minute late, a job waited, redid 13 of 394 tasks, and was right to 8.8e-8.

[Another entry](figures-before-0.4.0.md#long-recordings) has the memory at 2^37, 2^40 and 2^42. Only a job's first sections ran at those sizes.

### A burst out of an hour

| 50 ms, median and range of 9 alternating commands, in seconds | From 0.17 s | From an hour in 686,645 pieces |
|---|---|---|
| A job | 1.21 (0.47-1.53) | 0.84 (0.48-1.38) |
| `export` | 0.56 (0.37-1.63) | 0.80 (0.34-1.09) |
| `plot` | 1.20 (0.90-1.46) | 1.08 (0.83-1.88) |

A first try showed the hour's job slower by a third. That burst lay nearer the short recording's start than its sweep, which was therefore cut short. With equal transforms the difference went.

## The edge series

I expected to have to filter an hour's edge series by sub-bands in its turn. But the sliver narrows until the series fits a task: at 2^42 it is thinned by 2^21, and its
task takes 198 MiB and a second. A burst in 2^42 samples came out within 4.8e-7 of the same in 2^33. The price is that the sliver rings for 75 million samples, so a node holds that much
more of the series on each side: about 1.1 GB for each polarisation at 2^42, and a quarter of that at 2^40. They spill if they must, but the planner does not count them.

## What running it found

- **Every long fold with one channel was refused on small nodes,** for want of 2 to 69 TiB of disk. The planner reserved all the bytes that would ever pass through a spill, and not those there at once.
- **`--explain` of voltages took 19 s at 2^42,** and planning a fold took a node's heap to 600 or 700 MiB. Leaving transposes unpriced on such inputs brought those to 1 s and 383 MiB.
- **Saved progress was useless after a real power cut.** The catalog is back when a few machines are, and a job failed 45 s later. One with a checkpoint now waits 30 minutes.
- **One flipped bit cost the whole job,** and three failed it, though a long job is exposed a hundred times as long. Now it costs the section, unless that fails twice.
- **Rows that were read ahead,** up to 256 MiB a task, were outside the budget unless the method had counted them. They are now borrowed from it, or not read ahead.

Reading the driver for races between commit, cancel, fence and restore found no way to a wrong or double outcome, since each is conditional on the record's revision. It found two lesser faults.
A driver that had lost the catalog told its waiting client for ever that the job was running, after another had committed it. And a cancelled job's tiles stayed in memory until the workers' sweep.

## What still grows

The commit lists all the result's pieces, at about 500 bytes each: 335 MiB for the 64 TiB of voltages from 2^42 samples. Writing the manifest section by section needs rows in order of time, which jobs on many channels do not give.
Detection without fine channels keeps 32 bytes for each join (24 MiB at 2^42), and the final check takes every proof at once. A transpose has no sections.

## Sections, as built

A job by sub-bands that is predicted to take a minute or more, or has over 131,072 tasks, runs as consecutive **sections**
(`dsp/flow/section.go`). Each takes about 30 s (`--checkpoint`), and has at most about 65,536 tasks. A section has a share of the
tasks of the stages that stream into each other, and repeats the few of its neighbours' that those need. The small tiles that
outlast it, which are the edge series and sums of power, are saved in files with two copies.

When a section ends, the driver writes a **checkpoint** (`job/service/sections.go`): a file with its tasks' proofs, the rows and tiles
that it stored, and the name of the checkpoint before. The job's record names only the last. The tasks are those of the uncut
job, so the result's bytes do not depend on where it was cut or interrupted. The self-check and the commit are still one each, at the end.
Each checkpoint, and all that it lists, enters the job's holdings (`storage/version/progress.go`), and so is repaired and counted as stored rows are.
When the job ends, in any way, its checkpoints and saved tiles are collected. Until then they take disk: at most as much as two copies of half what the job reads and of one
and a half times what it stores, and usually far less. A search that can't be cut within that may save 16 MiB more for each second of a core's work, in up to an eighth of the room that the cluster has for pairs of copies. A node that is short of room passes its share on.
If that is still too little, it runs whole.

The driver and the workers keep the tasks of one section, and list at most 131,072 pieces of an input. The edge series is thinned until
it fits one task, at any length.

| Event | What happens | Cost |
|---|---|---|
| The driver, or a worker that is joining, loses only the catalog | Another takes its place. | 2 s after the node counts as down |
| A machine is back from a crash before it is missed | A reply that it had half sent is fetched again. | 5 s (5 more for each 120 nodes, up to 20) |
| A node is slow | Others take its tasks, and rows are read from their other copy. Its tiles are remade if most of the job waits for them three times as long as a task should take, or tasks on two nodes twelve times. That is at least 3 s or 12 s. | |
| A disk spoils tiles that were spilled to it | Its node finds that by their checksums, and logs the directory. All that are there are remade, and no more go there for 10 minutes. | those tiles |
| Both holders have lost them, or a new release finds a checkpoint | The job starts afresh. | the whole job |
| The disks are full, after a driver or worker was lost | Rows that it had stored may be what fills them. It starts afresh after 45 s, or if it has a checkpoint after as long as it had run, up to 30 minutes. Any fresh start frees the earlier runs' files. | the whole job |

A job's recorded `seconds` and `commit_seconds` may lack up to a second, for the transaction that records them.
