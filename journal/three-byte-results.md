# Results at three bytes a number, and what else a stored sample costs

"ns" is processor time for a sample, user and system, over all nodes. The **quiet** machines were fresh virtual EPYCs with 256-bit vectors: 4 pinned nodes on 16 cores,
tmpfs and warm pages, 2^28 samples with `--edges wrap`. The same build moved by 10% within minutes there, so only counts and large differences are firm.

## The problem

On [two-core machines](sub-bands-on-75-machines.md) every cost adds. On one machine, half of a job went on its 8 bytes of result: hashed three times, given
parity twice, encrypted, sent, decrypted and written twice. [An earlier trial](stored-bytes.md#three-bytes-a-number-not-kept) had built only the writing of three bytes, and left it.

## What each change gained

Sweep 2^25. Each row adds to the one above. The rows ran in order and then in reverse, and each figure is of five jobs after two untimed ones.

| | Median seconds | User + system ns | Wire bytes a sample | Resident MiB, 4 nodes |
|---|---|---|---|---|
| Before | 1.35, 1.07 | 47 + 25, 45 + 16 | 10.8, 10.5 | 4,757, 4,800 |
| **Three bytes a number** | 1.06, 0.98 | 47 + 12, 43 + 11 | 8.7, 8.7 | 3,443, 3,450 |
| **Checksums and parity made once** | 1.06, 0.97 | 47 + 12, 42 + 11 | 8.6, 9.1 | 3,289, 3,461 |
| **Working space held only while computing** | 1.07, 0.95 | 46 + 13, 41 + 11 | 9.1, 8.7 | 2,912, 2,894 |

The first run of the first row was that machine's first, and probably met cold pages. The planner also cut the later rows into 445 tasks, not 309, which is part of their lower memory.

**Three bytes** is the one clear gain in time, about a tenth, and it saves a quarter of the disk. Other changes to the planner came with it, so not all of that tenth need be its own. The earlier objections were weighed again.

- *The error stays for good.* It is 1.1e-7 for noise and under 7e-7 for any block. The worst whole job that we could build, a pulse beside samples of half a step, has 7.6e-7 against a
  tolerance of 2e-6, and is now a test. Spectra and power are not packed: a weak bin beside a tone is wanted for itself, and so is a faint channel.
- *Reads must decode.* They now pass through a buffer, as 2-bit recordings do, and fetch a quarter less. Exporting 2^25 samples on a busy machine cost the nodes 21 to 23 ns, against 24 to 26 before (three runs each).
- *A new format.* A piece's size already tells its form, and repair, moves and checksums take rows as plain bytes. So only the writer, the reader and one test at commit changed.
  Samples after a row's last whole block stay complex64, so a short row is exact, and no row is padded.

No sum of the self-check comes after the packing, so it is done twice and compared. That costs about 0.6 ns, by the profile below.

**Checksums and parity** were made by each copy, after the rows' own sum. So a bit that flipped in the writer's buffer was stored with good page checksums, and read back as
right. The row above hashed the buffer again at the end to catch that. Now the task makes the whole file's image while each 64 KiB is in cache, and the copies only move bytes.
Such a flip is then mended from parity, as a test shows. It sends 1.7% more, and saved at most 1.4 ns, where a profile of a busy machine had promised 2.

**Working space.** A join took its 20 MB of filtered series before it fetched, and kept them, with what it had fetched, while it waited for the disks. Only as many tasks as
cores compute, out of more than twice as many. That gains nothing on warm pages. It matters where a virtual machine must first fault them in, which took about 6 ns a byte on the separate machines.
Reading that code showed that a task's declared memory left out the piece that it streams, which is 6 bytes a sample. The tests' environment now counts it.

**Two more**, found by profile. The chirp's terms were allocated for every leaf of a block's transform, 95% of a job's allocations. Making them once showed no gain above the noise: 63 and 62 ns, against 62 and 57 without it.
It stays as the plainer code.
And each kept series was padded by a whole granule, to spread the caches' sets: an eighth more pages at long sweeps, where memory is shortest. It is now padded by cache lines.

## Fewer bits for series: not kept

"Try series with fewer bits on the wire" rounds fetched series as a shorter format would. Each bit is 4% of their bytes. Errors are of whole jobs, in units of 1e-7.

| Bits | 24 | 23 | 22 | 21 | 20 | 16 |
|---|---|---|---|---|---|---|
| The worst of 90 random jobs | 5.3 | | 5.9 | 10 | 19 | 300 |
| A lone pulse, the worst of three | 7.6 | 8.7 | 11 | 15 | **27** | |

Twenty bits would pack simply and save a sixth, but break the tolerance. Twenty-two passed, and would save 8% of the series, or about 3% of a job's wire at DM 500 when the second copy is sent.
But a block's worst case would be 2.7e-6, so the tolerance would rest on trials and not on a bound. No kernel was written for it.

## Where the time goes now

A profile of the quiet machine at a sweep of 2^25, before those last two changes, with 65 ns in all while it was profiled.

| Part | ns |
|---|---|
| The bank: split and join | 7.5 |
| The series' filter, of which 2.3 makes multipliers | 8.0 |
| The edge's first pass | 1.4 |
| Packing and unpacking series and results | 3.1 |
| The self-check's sums | 3.4 |
| Touching memory ahead of kernels | 1.7 |
| Hashes and parity | 2.8 |
| AES-GCM, both ends | 6.5 |
| `memmove`, mostly within and beneath TLS | 2.9 |
| The kernel's copies, and zeroing pages for files | 5.3 |
| Waking threads, and interrupts | 4.5 |
| Allocation and collection | 1.0 |
| Everything else, nearly all in symbols of under 0.2 | about 17 |

No kernel of ours is over 2.1. The copies beneath TLS can go only with a record layer of our own, and the cipher only with one of our own, so both stay. Counted, and not built, at 0.2 to 0.5 ns each:
a shorter polynomial for the chirp, four taps in the edge's first pass, seals on 128 frames, and hashing rows without the library's copy.

## Tried without gain

| Change, at a sweep of 2^25 | Seconds | ns |
|---|---|---|
| None, before and after these | 1.07, 0.95 | 59, 52 |
| The edge's first pass reads 4 MiB at a time, not 512 KiB | 1.11 | 60 |
| Tasks may be twice as long | 1.01 | 56 |
| A step of 512 and blocks of 2,048, for a smaller working space | 1.05 | 57 |

| Other cuts, in two rounds on another machine | Seconds | ns | Resident MiB |
|---|---|---|---|
| Sweep 2^20, as chosen: tasks split for themselves | 1.20, 1.04 | 64, 57 | 2,215, 2,262 |
| With a split stage | 1.06, 1.02 | 58, 55 | 1,378, 1,326 |
| Sweep 2^29, as chosen | 1.47, 1.25 | 78, 66 | 5,167, 5,001 |
| With a step of 1,024 and blocks of 5,120, for less overlap | 1.48, 1.25 | 79, 68 | 5,101, 5,098 |

A split stage at 2^20 is no slower and takes less memory, so the cost model may flatter rings. But the times' ranges overlap, and it has 751 tasks for 267, so the model was left alone.
A sweep longer than the signal sends three quarters of the series from each of four nodes, whatever the cut, and those 5 more wire bytes a sample are why it takes 1.3 to 1.4 times as long.

## The transposes

They now stream voltages through the same writer, into one file for each task and result. That took them from 18.6 to 16.8 wire bytes a sample and from 83 to 77 ns, but only from 1.46 to 1.44 s (three jobs each).
Their barriers stay. Each is an exchange of all with all, so no task can start before the last of the stage before has ended. Only the first could go, by reading columns straight from
stored rows, and that would be a request from every task to every piece.

## Wrong guesses

- That cold reads of the result, by its hash and its parity, were worth 2 ns. On quiet cores the hardware's prefetching hides most of them.
- That a job's many page faults were churn. They ended after a few jobs: the pool was still growing to its peak.
