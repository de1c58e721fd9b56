# The kernels' waits for memory, and their last instructions

This follows [cpu-per-sample.md](cpu-per-sample.md). Figures are of jobs in memory on four virtual Zen 5 cores, beside other work (a load of 60 to 70 on 32 cores).
Two binaries run in turn differed by up to 20% from chance, so variants ran in turn in one process, 7 to 25 times, and the figures are medians of their ratios.
Those still move by 3%. Smaller effects were read from profiles, as a part's samples over those of a kernel that had not changed.

## The problem

Voltages took 11 to 15 ns a sample and fine channels 5.5 to 12. No function had over a fifth. A quarter to a third was waiting for memory, and Go has no prefetch.

A probe gave the price of a cache line that is in no cache, in ns, beside arithmetic:

| Lines in a row | Asked for 8 at a time | 64 | 1,024 |
|---|---|---|---|
| 16 | 35 | 13 | 9 to 11 |
| 64 | 12 to 17 | 9 to 12 | 7 to 8 |
| 1,024 | 2 to 4 | 2 to 5 | 2.5 |

So long runs are cheap however they are asked for, and scattered lines only in long bursts.

## What each change gained alone

| Change | Gain |
|---|---|
| **Fewer instructions between the loads that fetch.** The compiler had made 28 for each 8 lines, and a call for each tile. Now there are 14, so more misses fit in the processor's window. | 30% of the fetching: 5 to 7% of a fold through a bank, and 2 to 5% of voltages |
| Both polarisations of a tile are fetched together | 2.5 to 6% of such a fold |
| A series is fetched in one run before its seals are opened | 0 to 5% of voltages with a split stage |
| A filtered block's place is cleared just before it is written. Presumably a string store takes lines without reading them. | 2 to 3% |
| A join fetches its series in order of address | 0 to 4% |
| A split fetches its destinations by loads, in order of address, and not by stores | 1% of a fold; 4% of voltages at a short sweep |
| A large spectrum is fetched a sixteenth at a time, in order of address | from 10% of a fold at DM 10 and 512 channels to 4.5, but only 1 to 2% by the clock |
| The edge's first decimation has four taps and reads 8-bit samples itself; its witness is two inner products | 0.74 to 0.56 ns |
| Squares take their rows' addresses ready made, and four rows wait in memory, not eight | 620 instructions to 510; 2.8 ns a row to 2.4 at best, and lost in the noise of a whole fold |
| The window kernel's order of frames; weighted sums without register copies; 64 bytes of 8-bit samples widened at once; a last pass with constant strides; a chirp's phase made a row ahead | counted, and not timed alone: 79 of about 870 instructions; 28 to 18; 28 to 10; 155 to 130; none |

Together, as separate binaries: voltages take 9 to 11% less at sweeps of 2^20 to 2^28, and 5 to 14% less with 256 bits. Five of the six folds take 4 to 20% less. The sixth, DM 500 in 64 channels,
ranged from 5% less to 19% more in those three rounds. [Whole jobs](export-speed.md#whole-paths) were timed too.

## Tried without gain

| Change | Time |
|---|---|
| A join fetches 4 or 16 batches of each series at once | 2% more; 2 to 10% more |
| It fetches the first line of every series, then the second, and so on | 5 to 6% more |
| A split claims or clears a whole granule at once; claims nothing | 2 to 4% more; 3 to 7% more |
| A block's last pass works in place, and is then copied out | as clearing, within the noise |
| Fetching every other line, for the processor to add the rest | 7 to 15% more: it doesn't |
| Touching each tile once first, for its page's translation | 6% less to 4% more |
| Four tiles of a series lie together (`not-taken/runs-of-tiles.diff`) | 7% less once, but then 2% less to 4% more. What the fetch gains, the split loses. |
| The eleven next layouts in the model's order, for each of the six folds | none was over 8% quicker than its choice, which is the noise |

## Wrong guesses

- That the squares were bound by their shuffles. They ran at 11 instructions a ns, as did a plain pass, so address arithmetic counts as much as any other.
- That a channel's squares could be left until it needs them, and so stay in the level-2 cache. Their rows share their low address bits, and would use a thirty-second of its sets. Not built.
- That packing, checksums and parity still needed fusing. They already run on each 64 KiB while it is in cache. XXH3's share of a profile was mostly the wait for the series that it opened.

## What is left

Fetching is still 15 to 20% of a fold through a bank, and a tenth of voltages. The rest is spread over thirty kernels, none of which has over an eighth, but for the squares at short sweeps.
