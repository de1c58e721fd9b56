# `filter` with a stored response

## The problem

It took 114 ns a sample on one machine, where `fft` took 50, and was once seen to move 62 wire bytes a sample on 75 busy machines.

## Its bytes

For 8-bit samples and a complex response, the least that a wide transpose moves is 28: 2 and 8 to deal out the inputs, 12 in the exchanges, and 6 for the second copy.
A narrow job fetches its inputs first, but keeps more of each exchange. On 16 nodes in network namespaces, at 2^26:

| All 16 | 4 nodes | 4, once cached | 1 node |
|---|---|---|---|
| 26.9 | 30.5 | 23.9 | 14.9 |

In mixed loads on the 75 machines, three such jobs of version 0.3.0 moved 6 to 15 bytes, and two of a later build 14 and 30. **The 62 was not seen again, and no byte was saved.**
No plan counts more than 38 unless tasks are repeated.

Packing the response in three bytes a number would save 2 of the 28. It was not built. A bin would lose digits to the largest of its 64 neighbours, so a tone beside a peak of 1e4 would be
off by some 6e-4. The tolerance allows that, since it is relative to the peak, but today such a tone is right.

## Its time

A task's band of the response was copied together run by run, with divisions for each run of 128 bytes or so. It was then flipped, from main memory to main memory, in squares of 8 whose rows shared cache sets.
Each tile is now flipped straight into its place, in squares of 256. And a filter with no DM computed a chirp of zero, only to multiply by 1/N.

`BenchmarkStages` at 2^26, on a busy Zen 5, two runs of each in turn. These are ns a sample in the stage `rows`.

| | Before | After |
|---|---|---|
| `filter`: both changes | 12.7, 10.9 | 8.8, 8.0 |
| `ifft`: both changes | 8.4, 6.4 | 4.6, 3.0 |
| `fft`: only the larger squares | 5.2, 4.9 | 5.2, 4.9 |

The first two were not timed apart. A profile had the chirp at a third of the flip and its copies.

Whole jobs on a quiet Zen 3, beside version 0.3.0. On one machine, most of the gain is from [loans](housemates.md).

| Seconds | Version 0.3.0 | Now | Times faster |
|---|---|---|---|
| 2^27, 4 nodes of 2 cores on one machine | 1.41 1.61 1.68 1.40 | 0.84 0.90 0.90 0.97 | 1.7 |
| 2^26, 8 nodes of 2 cores in network namespaces | 0.59 0.55 0.55 0.61 0.61 | 0.55 0.51 0.53 0.56 0.58 | 1.06 |
