# A job's fixed costs

The aim was half of 0.2.0's time for a job of 2^16 samples by the command. After [the first round](one-machine.md#short-jobs) the two were about level.
It now takes 0.67 to 0.76 of that time, so **the aim is still missed**.

Everything here was timed on 4 local nodes and a real disk, on 32 cores at load averages of 20 to 130. That stretches every wait, so trust only comparisons within a row.

## Starting the program

`GODEBUG=inittrace=1` blamed a dozen of etcd's packages, at up to 2 ms each, although they allocate little. A profile had a quarter of the time in `futex`.
Those packages register metrics, and Prometheus starts a goroutine for each and waits for it. Go binds initialisation to the first thread, so each wait
wakes another thread and is woken by it. Nothing serves that registry, so package `unmetered` replaces it with one that does nothing.

`chirpdb version`, as medians of 60 alternating runs on four cores:

| | Wall, ms | Processor, ms | Page faults | Voluntary switches |
|---|---|---|---|---|
| Version 0.2.0 | 34.0 | 37.6 | 1,949 | 453 |
| Before | 30.0 | 31.0 | 1,791 | 416 |
| No metrics registered (kept) | 19.8 | 22.1 | 1,714 | 103 |
| That, with no sampling of the heap | 19.7 | 21.8 | 1,710 | 102 |
| Both, with 4 MB of heap faulted in by one `madvise` | 21.0 | 22.6 | 2,116 | 105 |
| Both, with that heap collapsed into huge pages | 25.3 | 24.3 | 1,505 | 109 |

The guess that page faults in the heap could be bought in bulk was wrong. `GOMAXPROCS=1` took a whole command's processor time from 39 ms to 34, but not
its wall time (126 to 134), and was dropped. Initialisation is still 42% of a command's processor time, and flat: `gob` has 3%, protobuf's descriptors 5%, fonts 2%,
and no package of ours has more than about 2%. Only a second, smaller program would remove it. The two handshakes are 11%.

## From submit to commit

Every call was logged. These ran one after another, for a job whose result's name exists, in 45 ms:

| Step | ms | Needed? |
|---|---|---|
| Read the input's name, then its version | 3.4 | Yes: a job takes the latest |
| Read the quota, key, uses and result's name; then that name's last version | 4.6 | Yes, but pricing needs only the uses |
| Price, and ask the admitter | 2.4 | Yes |
| Commit the job | 3.7 | Yes: it holds the input, and owns the files that tasks write |
| Join; run, with two synced copies | 9.5 | Yes |
| Read the name; then its last version | 3.8 | Yes, but the manifest needs only the first |
| Write the manifest, with two synced copies | 3.0 | Yes, in this format |
| Commit the result | 5.1 | Yes |
| Log, and commit the timeline | 5.4 | Not before the answer |

No timer or poll was among them. Three waits went: pricing now runs beside the checks, the manifest is written beside the second check, and the driver answers
before the timeline's commit. Five rounds of syncs in series are now four. For a few milliseconds after the answer, the catalog's copy of the job still has a time
that lacks the publishing transaction, as a client that waits at another node could always see.

Milliseconds, as medians of 30 in shuffled order, on each of three fresh sets of clusters. The three waits were not timed apart.

| | Version 0.2.0 | Before | With no metrics | And without those waits |
|---|---|---|---|---|
| The command | 102, 90, 118 | 100, 84, 101 | 86, 76, 96 | 77, 67, 80 |
| Its processor time | 47, 44, 43 | 45, 42, 42 | 35, 31, 32 | 34, 31, 30 |
| Python | 70, 64, 60 | 56, 63, 57 | | 51, 50, 50 |
| SQL | 65, 63, 60 | 55, 61, 59 | | 49, 48, 52 |

Two earlier runs were in a fixed order. At a load near 50 the command took 101, 95, 82 and 83, and Python 57, 52 and 48. At 130 the command took 145, 137, 118 and 133,
and Python 81, 80 and 97: there the last column lost, which the three later runs did not repeat.

Not built: guessing the input's version, and reading the publishing transaction's conditions while tasks run. Each would save one read of about 2 ms, and add a path for
stale answers. A manifest inside the catalog's record would save a round of syncs, but changes the stored format.

## The first job

A first job made a handshake before most calls between nodes. In a cluster of up to 16, each node now connects to the others as they come up, and stays connected.
Submit to commit, as medians over seven fresh clusters:

| | First job | Second | Seventh to twelfth |
|---|---|---|---|
| Version 0.2.0 | 88 | 75 | 56 |
| Before | 86 | 66 | 62 |
| With all the changes above | 70 | 56 | 51 |

**The first is still slower.** In one profile, most of its extra processor time was the first touch of buffers and of files' pages, and some was JSON's codecs being built.
It also reads the groups' places and the input's manifest. Reading the places at start-up gained nothing, since each node that starts later makes them stale.
Touching buffers beforehand was not tried: an idle node gives them back on purpose.
