# Whole jobs on one quiet machine

Sub-bands had been timed only on a loaded machine. These runs had 16 virtual EPYC cores with 256-bit vectors, 4 pinned nodes, tmpfs and warm pages.
"ns" is a sample on one core. The final figures are in [the manual](../docs/performance.md#dedispersion-beside-fftw-mpi).

## Where a job's time goes

2^28 samples at a sweep of 2^25 took 1.24 s at first, against 2.67 for FFTW-MPI. Planning and commit were 0.015 s and the edge's two stages 0.1.
Cores were idle for about 4 ns. A profile of nine jobs of about 1.08 s, with their ingest, had 65 ns:

| Part | ns |
|---|---|
| The kernels of the bank, the filter and their checks | about 22 |
| AES-GCM, both ends | 7.3 |
| `memmove`, mostly within and beneath TLS | 3.7 |
| The kernel's copies for sockets and reads | 3.7 |
| Zeroing pages, and copying into files | 4.2 |
| Hashes and parity | 4.2 |
| Waking and switching threads | about 4 |
| Symbols of under 0.25 each | about 16 |

No part is large. Go's TLS can't be given a quicker cipher, and nodes on one host were not let off encryption, which would help few real clusters.

## Each change alone

One cluster for each row, three jobs after an untimed one, in one sitting. The first row was run first and last, so **differences under 0.1 s mean nothing**.
All rows but the first two also let the task leave its thread at each step.

| Sweep 2^25 | Seconds | User + system ns | Context switches a job |
|---|---|---|---|
| As it was | 1.22-1.31, then 1.09-1.22 | 67, then 62 | 93,000 |
| **No yield after each step of a stored piece** (kept) | 1.15-1.23 | 66 | 50,000 |
| The yield, with the task free to leave its thread | 1.18-1.24 | 67 | 49,000 |
| Steps of 1 MiB, not 128 KiB | 1.12-1.19 | 64 | 48,000 |
| Tasks half as long | 1.22-1.31 | 70 | 60,000 |
| `GOGC=800` | 1.04-1.17 | 62 | 48,000 |
| 6 tasks at once on a node, not 10 | 1.06-1.24 | 61 | 48,000 |
| A bank of step 128, or 512 | 1.14-1.20, 1.07-1.19 | 64, 62 | 51,000, 47,000 |

The yield was meant to have a piece's copies take each step on the core that made it. But a task keeps to one thread, so as to time its arithmetic, and
each yield was then two switches of thread. The storage benchmark that favoured it had no such lock. Only the count of switches is a clear gain. The later figure of 0.97 s
came from another machine, where the peer was quicker too, so it can't be put down to this change.

On the first machine a computed second copy took 2.03 s, against 1.24 for a sent one, so the planner is right never to choose it on one machine. At a sweep of 2^20, tasks that split
for themselves took 1.08 to 1.33 s and those that fetch 1.09 to 1.20. Since no forced cut clearly won, the cost model's constants were left as they were. It predicted 1.48 s
for a first job of 1.40, and the next three within 3%; for a first job at 2^27 on a noisy host it gave 1.53 for 2.44.

## Short jobs

The aim was half of 0.2.0's time for 2^16 samples. **It was missed**: 47 to 54 ms against 48 to 60. Starting the program is 20 ms of that, with some 2,100 page faults, half of them in the heap.

| Change | What it removed |
|---|---|
| The first collection at 32 MB, not 4 | Two collections, a fifth of the command's processor time in a profile. Start-up took 20 to 28 ms against 0.2.0's 23 to 30 |
| No search for blocks once a plain transform costs less than any three stages | Most of 2 ms of processor time in the planner, by profile |
| Two nodes are asked about withdrawals | Up to two handshakes of four. The command went from 69 ms against 0.2.0's 62, to 54 against 60 and 47 against 48 |

The poll had asked three nodes, and a fourth as soon as any answered. It then cancelled the losers, which closed their connections, even the one that the command was about to use.

Not built: faulting the heap in by one call, and running client commands before the catalog's libraries are initialised. The second needs either two programs or
a reliance on the order of initialisation. Neither would reach the aim alone, since submit to commit is another 17 to 27 ms. [A later round](short-jobs.md) went further.
