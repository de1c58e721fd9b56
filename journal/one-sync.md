# One sync before a commit

**Problem.** Each result file and its name were synced before its task ended. On [modelled spinning disks](disks-that-seek.md) that was 700 to 800 flushes for each GB of input,
a fifth of the heads' time, and each flush also emptied the drive's cache in short runs. The task held its slot meanwhile.

**Design.** A disk whose syncs take over 8 ms answers a result's write with a *receipt*, and keeps the file open. It syncs all such files at once: when 24 have gathered, after 5 s, or when a commit asks.
The receipt travels in the copy's own record, through reports, twins, second copies and takeovers, so no scheduler knows of it. `replica.Secure`, which every commit and checkpoint already called, has each disk honour its receipts, and replaces the copies of those that don't.

| Danger | What stops it |
|---|---|
| The node restarts or loses power | A receipt is a random number of one process. |
| A sync fails once, and the kernel forgets | The file stays open from its write to its sync, which so hears the error. Any failure, also another writer's sync of the directory, changes the number. |
| The disk fails and returns | So does each mount. |
| Another driver takes over | Workers' reports still have the receipts. Asking twice is harmless. |
| A lone copy is copied | The new copy is synced at once, and the old one keeps its receipt. |
| Some new path forgets all this | A manifest refuses to list a copy that has a receipt, and a survey does not count its file as sound. |
| A commit waits for other jobs | At most 48 files wait on a disk. Any more are synced as they are written. |

A lapsed copy that can still be read is the source of its replacement, so a restart without a power cut costs a copy and no arithmetic.

## Choices

| Option | Why not |
|---|---|
| `syncfs` | It waits for spills, caches and other programs without bound, and before Linux 5.8 reports no error. Syncs that are issued together share a journal commit anyway. |
| Receipts on every disk | Each commit would ask every node that has a copy, and wait for a silent one. A quick disk gives the receipt 0, and its commits make no new call. |
| Write under a draft's name, and rename after the sync | Two flushes in turn, and reads would need both names. |
| A state for each file, which outlives a restart | It would save some copying after a restart. One number is far easier to prove. |
| Receipts for a seal's links | That path guards recordings. Linking a whole lap at once gained as much with no new state. |

## Gain

| Eight disks, 512 MiB | Before, with whole pieces | With one sync |
|---|---|---|
| Fold: flushes a GB, and their seconds | 201, 6.0 | 24 to 35, 0.7 to 1.1 |
| Voltages in 206 tasks: flushes a GB | about 2 a file; f4416be1 had 684 for 801 files | 60 for 387 files, and 99 for 801 |

The planner cuts the same job into 75 to 930 files, by what it believes of the nodes. Without shared syncs that choice alone moved the cost by a third.

## Proof

Seven guards, `receipt-*` and `commit-synced`, each fail their test when removed, and so does the manifest's `list-only-synced`. `receipt-synced` is the sync itself.
Two scenarios of the simulation run jobs on such disks. 176 cases, with every fault at writes, syncs, the call for them and the job's commits, all passed. With syncs that do nothing, its power cut finds the loss.
In the fault harness every other disk is that slow.

A wrong guess: the first guard on the directory's sync replaced its value, and the call still ran. The test passed without the guard until that was made a statement.
