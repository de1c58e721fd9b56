# The main job's cycles, and the rows that were still missed

This follows [waits-for-memory.md](waits-for-memory.md). Unless it says otherwise, a figure is from virtual Zen 5 cores beside other work, at load averages of 20 to 200 on 32 cores.

## The budget

On 75 two-core machines, 2^33 voltages take 4.1 s, and 2.5 is wanted. Their tasks compute for 212 of about 570 core-seconds, which is 12 ns for each sample of each twin.
So free arithmetic would only just meet the aim. These are two nodes' profiles there, which leave out the tunnels and interrupts.

| Part | Share | Its floor |
|---|---|---|
| The bank's and the convolution's kernels | 36% | about half of that, [by counting operations](polyphase-bank.md#against-the-roofline) |
| Fetching and claiming memory | 8% | 2.2 to 3.8 ns a line here, against 1.8 for a bare loop |
| Seals, with their wait for memory | 9% | |
| Packing and unpacking | 7% | |
| The self-check's sums | 8% | since halved, by checking one twin |
| Checksums and parity of the result | 4% | |
| System calls | 7% | writes are direct, so there is no page cache to fill |
| The cipher | 3% | the library's |

## What each change gained alone

In memory, variants took turns task by task in one process, on three cores at once. These are ns for both twins of a sample, of 17.4 with 512-bit vectors, as the
median and range of the three. A change that could not affect a stage moved it by up to 0.5, so only the sum is firm.

| Change | Saved |
|---|---|
| A seal's labels are mixed beside its hash, and not after it | 0.33 (0.21-0.58) |
| Series are unpacked without a list of blocks | 0.28 (0.12-0.54) |
| A split's check sums packed series directly | 0.21 (0.15-0.35) |
| A kernel moves a join's history, and not five calls of `copy` | 0.33 (0.08-0.37) |
| Series that share a filter go together, so that its tables stay in cache | 0.45 (0.13-0.64) |
| The twin that does not check opens no seals of series | 0.53 (0.43-0.53) |
| **All** | 1.28 (1.22-1.68); with 256 bits, 0.74 and 1.19 of 27 |

| Packing, summing and encoding a result, ns a sample | Two runs |
|---|---|
| Before | 1.01, 0.97 |
| Parity of eight pages at a time. For one page the library takes two passes, without GFNI. | 0.83, 0.82 |
| **That, and the room is cleared a step ahead** | 0.69, 0.66 |
| That, and a byte of each line is written a step ahead | 0.73, 0.71 |

Whole jobs of 2^28 with twins ran on three nodes in network namespaces, with one real disk. Every result was checked. These are medians and ranges.

| Round | Core-seconds computing, before | After | Seconds before | After |
|---|---|---|---|---|
| Nine each, with other commits between | 5.46 (5.11-5.76) | 5.04 (4.67-5.48) | 2.57 (2.30-2.83) | 2.80 (2.17-3.10) |
| The same, in the other order | 5.44 (4.93-5.82) | 5.12 (4.75-5.35) | 2.46 (2.15-2.69) | 2.67 (2.34-2.87) |
| Eight each, with only these changes, and a pause before each job | 5.10 (4.95-5.51) | 4.78 (4.46-5.41) | 2.40 (2.19-2.72) | 2.34 (2.01-3.08) |

**So the arithmetic takes 6 to 8% less, and no gain in time is shown.** The jobs that were slower waited longer for the disk, for no known cause. On the 75 machines it should be worth 0.1 s.

A test of the unopened seals found that `--bits 8` never ended on NaN. Any mistake in the arithmetic could have done that, since samples are packed before their check is settled.

## What gained nothing

**[Fetching from within the kernels](not-taken/touches-amid-arithmetic.diff).** In a probe, a load or store among 30 multiply-adds hid a line's whole cost. In the product, stores among the window's
arithmetic only moved the time there, and loads made a join a quarter slower. The probe had misled, because its strides were regular and its arithmetic loaded nothing.

| Added ns for each line | A burst afterwards | A load amid | A store amid | A real prefetch |
|---|---|---|---|---|
| Regular strides, no other loads | 1.9 | 1.5 | 0.8 | 0.6 |
| Each multiply-add loads | 2.0 | 4.0 | 4.6 | 2.6 |
| That, in a shuffled order | 6.0 | 11.0 | 4.3 | 2.0 |

Loads and stores with an empty mask were slower than plain ones.

**[Fewer instructions](not-taken/fewer-instructions.diff).** Go's multiply-add overwrites a factor, so the windows copy or reload one for each. By Horner's rule, with ratios of weights, the sum is that factor. That cut
10 to 18% of the windows' instructions, and 28 to 40% with 256 bits. In the same trial, half of the butterflies' additions moved to the multipliers' ports. The least times did not improve by more than 3%, which is the noise.
The guess that these kernels are bound by their instructions was wrong.

**Collecting less often.** One profile gave the collector 9% of a fold, but `GOGC=350` saved 1.7% in 21 runs each.

Not built: one set of multipliers for all of a task's blocks, which would save about 3% and double the filtered series' memory.

## Folds

At DM 10 and 512 channels the kernels took 0.72 s on four cores, and the command 1.42. One core idled for a third of the job, while two nodes' threads shared another.
Each node kept only its own threads apart. The nodes of a local cluster now see each other's, as advisory locks on their common directory, which end with a process.

| Seconds, of 20 each in turn | Before | After |
|---|---|---|
| 512 channels | 1.44 (1.30-1.67) | 1.35 (1.03-1.56) |
| One channel | 0.80 (0.63-0.89) | 0.70 (0.53-0.81) |

The lead over DSPSR went from 2.43, and 1.66 at least, to [2.65 and 2.10](../docs/performance.md#folds-and-filterbanks-beside-dspsr). Version 0.3.0's moved from 2.00 and 1.36 to 2.06 and 1.56 between the same two runs, so part of the least's gain is chance.

A new local cluster's warming of its pages took 16% of one profile of a fold of one channel, and may be why that had slowed. But [not restarting it for small results](not-taken/warming-only-after-growth.diff) gave only 16.8 ns against 17.0. Version 0.3.0 took 22.2.

## On a quiet Zen 3

Commit 5b5a839b and version 0.3.0 ran in turn, twice. The first four rows are `bench/python/paths.py` on 8 cores, in ns. The filters are 2^26 samples on 8 nodes of `bench/namespaces.sh`, in seconds, and one result of each kind and build was checked.

| | 0.3.0 | Now | Times faster |
|---|---|---|---|
| Export | 61 61 59, 55 56 55 | 33 34 33, 35 34 31 | 1.7 |
| The same without its huge pages, timed next | 54 51 52, 51 56 51 | 50 48 48, 44 45 56 | 1.1 |
| Python's ingest | 55 52 59, 61 65 65 | 50 52 49, 60 59 59 | 1.1 |
| A fold of one channel | 31 29 28, 34 34 35 | 34 25 25, 27 28 28 | 1.2 |
| `filter` by the result of `fft` | 0.89 0.91 0.88 0.89, 0.91 0.86 0.96 1.01 | 0.62 0.66 0.59 0.65, 0.55 0.54 0.53 0.49 | 1.6 |
| `filter` by an ingested array | 0.67 0.64 0.69 0.67, 0.62 0.68 0.62 0.65 | 0.72 0.88 0.77 0.75, 0.49 0.55 0.47 0.65 | 1.0 |

- **Export's gain is all from huge pages.** Where the host takes free pages back they lose: 1.64 s (1.17-1.71), against 1.35 (1.11-1.45) without them and 1.25 (1.06-1.54) for version 0.3.0. Small pages taken by each thread gave 1.46 (1.36-1.83).
- **Ingest** has no large part: a quarter is the files' pages, an eighth SHA-256, an eighth the catalog, and a fifth the cipher and sockets.
- **A stored spectrum** lies in stripes with runs of 128 bytes. Reading and dealing them run by run, with divisions and an allocation for each, was a fifth of a filter. A stripe is now one stretch.
- **A filter still sends 25 bytes a sample.** [The least for a wide transpose](stored-responses.md#its-bytes) is 28, less what stays on its node. Keeping a response as it was dealt would save 8 from its second use on, and was not built.
