# The definition of fine channels

## The problem

Release 0.2.0 cut dedispersed voltages into plain frames. A tone a quarter of a channel off centre was -10 dB in the next channel. `--reference channel`
meant the input's channel, so fine channels came in a staircase. And a profile kept only the time that all channels share: 6% of 0.67 s at DM 500.

## Windows

The windows, and the rule of two values a frame, came from a prototype. It found that one value a frame lets an impulse's energy vary by 7%, that 4/3 values
save only 8% of the time, and that a taper twice as wide needs a bank oversampled by 1.6. The tests now hold every method to -100 dB for that tone,
and to 1e-5 for the impulse.

Channels are circular at the transform's length, as voltages are. So a channel is the same whether it is made from the input or from dedispersed voltages.

The reference takes each channel's bins from the whole-length spectrum, and inverts them by one short transform, or by a chirp-z transform where half a frame
does not divide the length. It has its own ramp (quadrature and a spline, where the recipe sums a series). It agrees with the prototype's numpy
model to 1.4e-11, 2e-12 and 5e-14 for 2, 16 and 1,024 channels.

## Which frames a profile folds

These were weighed by reasoning, and only the second was built.

| Option | |
|---|---|
| Pad with zeros, and weigh partial frames by their valid share | Keeps everything. But a weight assumes a flat band, so in a wide channel with a sloping bandpass the ends would put a ripple in the baseline. |
| **Each channel keeps the frames whose sweep lies within the input** | Loses one channel's sweep. With 64 channels and a sweep of 94% of the recording, every channel keeps over 97%. A real job on 0.67 s of 400 MHz at DM 500, to 64 channels, kept 98.2%. |

Without finer channels, the methods make voltages as before, with each channel's shift set so that it begins at its own first valid sample
(`Recipe.Voltages`), and detection puts them back on the common axis. That call first stood at the top of the method's `New`. A test that built a program
by another path then got a profile that was 3% wrong and passed its self-check, so it now stands where the method reads its recipe.

## The transposes

They keep their stripes, and run the sub-band program for fine channels on them with chirps that only delay. Any stretch of time is one contiguous part of each
stripe, so the exchange that used to join frames is gone. Stripes are sealed in blocks of 256 samples, so that a part can be checked alone.

The price of windows is memory, since a block must hold the ringing of every channel. For 2^33 samples, in steps of two:

| Least memory for a task | 4,096 channels | 65,536 |
|---|---|---|
| Plain frames | 64 MiB or less | 64 MiB or less |
| Sub-bands | 64 MiB or less | 512 MiB |
| After the transposes | 128 MiB | 1 GiB |

That refused, on small nodes, jobs that release 0.2.0 ran. So as a last resort (`Shape.Frugal`), tasks divide an input channel's fine channels among them.
Each repeats the split and keeps only its own series, and nothing is read ahead for it. The planner asks for this only when half of a node's budget
is too little, so other plans are as they were. It is slow: on three nodes with 300 MB each, on a busy machine, 2^18 samples took 20 s and 1 GiB of the wire, since each task reads the wrapped signal lap after lap. Planned memory for 65,536 channels of two 8-bit polarisations, in MiB:

| | Sub-bands, 2^18 samples | 2^30 | After the transposes, 2^18 | 2^30 |
|---|---|---|---|---|
| Undivided | 328 | 502 | 534 | 921 |
| Divided | 86 | 291 | 92 | 921 |
| Divided, and not read ahead | under 96 | under 96 | | |

A long signal gains nothing after the transposes. There a task fetches its whole block as float32, and a block that can be split has 768 frames, not 256.

## Old results

Keeping plain frames for `verify` alone would have kept a second detector in the reference, and a second set of labels and passbands. They are refused instead.
