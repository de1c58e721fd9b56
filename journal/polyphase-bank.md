# The polyphase bank and its block convolution

Times are in ns, on one virtual Zen 5 core of about 3.3 GHz, from `go test -bench . ./internal/dsp/bank`. The machine was shared, at load
averages of 15 to 150. So each figure is the least of many steps, and variants ran at once on the same core. Means were about 1.7 times the least, and
the least itself moved by 20% from minute to minute.

## The problem

Voltages and fine channels both begin by splitting the band. Two prototypes had each built a bank for that, with its own layout, for
8-bit complex samples and one width at a time. The product needs every coding, real samples, and series that unlike processors can exchange.

## Decisions

**One bank, with two designs.** The code and the kernels' descriptions are shared, but one ratio can't serve both uses. A fine channel with its tapers
is 5/4 as wide as its spacing, so a bank that oversamples by 5/4 has no room left for its window to fall. Channels use 4/3 and 10 taps. Voltages
use 5/4 and 16 taps, since each extra number is kept and sent. In the prototype, 11, 12, 13 and 16 taps gave the worst tone errors of 2.9, 1.6,
1.2 and 0.55e-6, and 12 to 16 took the same time.

**A series has 16 frames to a `Vec` at every width.** Only the working space and the order of a spectrum follow the processor. Packed, a
series uses the transposes' block of 64 numbers with one scale, which adds an error of 1.1e-7. The split packs 16 series at a time while they are in the level-1 cache.

**Real samples are taken in pairs.** With imaginary parts of zero they would cost twice as much. A pair is laid out as a complex sample is, so the
same transform serves, and one more pass separates each series from its mirror image. The two members need windows half a sample apart: by arithmetic, one
window for both leaves an image of about 1%. A pair costs 1.1 to 1.3 times a complex sample.

**Multipliers are made as they are needed.** A table for 320 series of 8,192 bins is 21 MB, and fetching 8 bytes at 8 GB/s takes 1 ns. Making
them takes 0.32, from a table of gains that every fifth series shares. So a channel's own chirp needs no table at all, which is what
short jobs and recordings with many channels pay for. A bank is planned in 0.16 ms, a convolver in 3 to 4 ns a bin, and a shape in 23.

**Built, and then deleted:** convolution by a table, and an edge pass through the bank's own window. Nothing needed the first. The edge comes from a
narrower sliver, by `fft.Decimator`. Both are in "Add a kernel generator for every width, and the polyphase bank".

## What each change gained

| Change | 512 bits | 256 bits |
|---|---|---|
| The window kernels take one sum of four frames, not all sums of one frame: 9 loads for 8 multiply-adds, not 12 (16 for real samples) | real split 1.83 to 1.57 | real split 3.27 to 2.36, complex 2.39 to 2.23, join 2.25 to 1.72 |
| The chirp's phase by a series of degree 6, not a division, and in two short loops | 0.39 to 0.32 a bin | 0.78 to 0.56 |
| Packed blocks padded to whole cache lines | none | none |
| No spills in the core ([kernel-generator.md](kernel-generator.md)) | none | none |

The quicker multipliers hardly showed in a whole convolution: 1.54 to 1.46 at 2,048 frames, and nothing at 8,192. They stay because older processors
divide slowly, though none was measured. Division is still used when the series would be off by 2e-9 turns.

A wrong guess was that packing is slow because its stores straddle cache lines. It takes 0.22 a number either way.

## Against the roofline

The core starts two multiply-adds and two other vector operations a cycle. The limits are from counting operations on 16 lanes, with the
window's 2.5 multiply-adds a sample on two ports and the rest on four. Figures for 256 bits are in brackets.

| Step | Operations | Cycles | Limit | In cache | Bytes to or from memory | With those |
|---|---|---|---|---|---|---|
| Split and pack, 320 series, a sample | 7.3 | 2.5 | 0.74 (1.48) | 1.2 to 1.4 (2.2) | 9.6 | 2.3 (3.4) |
| Dechirp 8,192 frames with its sums, a frame | 9.8 | 2.5 | 0.74 (1.48) | 1.6 (2.7) | | |
| Join, a sample | 5.6 | 2.0 | 0.61 (1.21) | 1.0 (1.7) | 10 | 2.1 (2.2) |

In cache the bank takes 1.4 to 1.9 times its limit, and the convolution about twice. The limit counts no loads or stores, and assumes an even mix of
operations. Memory adds up to about 1 ns to each end, which is 10 bytes at the 7 to 9 GB/s that the prototype found a core to get. Go can't prefetch, so that adds
to the arithmetic and does not hide behind it. Left untried: a fast FIR algorithm for the window, which would save a quarter of its
multiply-adds, and padding to keep the legs of the first pass out of one cache set.

Errors against float64 are 1.0 to 1.4e-7 for a split, 2e-7 for a convolution, and 2.9e-7 for tones that are split, dechirped and joined.
