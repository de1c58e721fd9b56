# Sealing by default

**Problem.** With default settings the disks filled in under a year, and 69% of all pairs of nodes would have lost rows by failing together. A seal cures both, but only for those who asked.
It was off because a first job on a recording with no spare took twice as long on slow links. The spare stays for a week, though, and on modelled spinning disks a sealed recording is as quick as any.

**Now** the janitor seals every marked recording. The switch is gone, and so are the mark that `accept-loss` left to stand in for it, and the long pause between looks at recordings that nobody had named.

## Choices

| Question | Chosen | Against |
|---|---|---|
| When does a seal begin? | At the janitor's next tick. | A delay would have kept tests of unsealed recordings as they were, but it would be the switch under another name. Of 259 tests on eight nodes or more, two failed. Both count a rebalance's bytes, and now hold the name's own lock against seals. |
| How does it yield to jobs? | The janitor keeps a sixteenth as many stripes in hand, until replies show that their nodes have had no job for five ticks. | Resting after each stripe, as rebuilds do, still lets the first wave take every node's link at once: 5 GB on 75 nodes. |

## Short appends

A stripe never spans two appends, so *j* pieces take (*j*+*m*)/*j* times their size. A source of known length is already cut into eight batches or more, down to 256 KiB each. So only files under 768 KiB, and pipes under 24 MiB, take more than two copies would.
The excess is at most *m* pieces an append. Three cures were weighed by reading, and none was built.

| Cure | Why not |
|---|---|
| Cut the pieces in time when they are sealed | A version's checksum is over its rows, so rows can't be cut. |
| Let an earlier version list a part of a later one's stripes | Every earlier version stays readable, so its own files go only if it shares the new ones. But a stripe that is listed in part once lost its parity, and the proof now treats that as damage. A purged append's rows would also stay on the disks. |
| Leave short appends with two copies | A recording made of them would never survive two losses. |

## The simulation

`make sim-daily` ran 3,780 cases with the default on, in nine minutes of 24 shards. Four failed, all in `seal-restore`: lost+found had a file that the check did not count as forgotten.
The check lists the catalog just after a backup, and takes that for what the backup has. A seal that nobody asked for can commit in between. In 100 runs, five of the six in which it did so failed, and none of the others.
The check now counts on only what was listed both before and after the backup. The first remedy took the backup again, but a checker saw that no backup from amid a commit would then be restored. The product did not change.
