# A recorder's fill

Recorders write zero bytes for lost packets, under a sound header. Bugs [409](bugs/409-fill-became-a-giant-pulse.md) and [410](bugs/410-sk-tested-a-filters-rounding.md) showed that each later step
took those for the sky in its own way. Gaps were already right in all of them, so fill had only to become gaps.

| Where to find it | Why, or why not |
|---|---|
| At ingest | It would not mend what is stored, and a wrong guess would hide recorded samples for good. |
| In the levels of 2-bit samples | That ends the giant pulse, but leaves weight 1, and does nothing for offset binary or `--sk`. |
| In the survey of interference | That runs behind the filters and the view, and every job would need it. |
| By a reader of gaps that reads samples | It is the simplest, but each node of a transpose would read the whole recording. |
| In a first stage of every job | It would read every clean recording twice. |
| **In such a stage, once a task has met some** | Taken. |

Each read of a task tries one value in 128, and the two at its ends. If it finds a run outside the stored gaps, the task fails with `worker.ErrFill`, and the driver plans again with `Args.HasFill`.
The first stage then keeps the runs as tiles, and the recipe's gaps include them. A false alarm costs only time. The result records the flag, so `verify` finds the fill with its own code, and `remake` needs no first run.

The watch is in the worker, and not in an `Env` round the program, because any such wrapper turns off the digests that make the main job quick.

## The rule

- **Lengths.** Noise gives 64 equal 2-bit values once in 10^30, and even a saturated sampler once in 10^19. Wider samples need 128, so that a weak channel's zeros seldom count, and so that the watch touches half of the cache lines.
- **Values.** Only the lowest and zero count above 2 bits, since tests and calibrations use constants.
- **Floats' zeros** are mostly users' own: impulses and padding. They count only with `--sk`, which never tested them.
- **A dead polarisation** would have blanked its partner, since a gap in one takes both. One with under a sixteenth of its partner's data is zeroed, and is no gap.
- **Joins** conjugate a member of the other sideband, or negate its odd samples. The first rule missed that, so a run may alternate in sign.

## The first rule was too eager, and too local

A second model tester attacked it within the hour.

| Found | Now |
|---|---|
| "Off" went by the first 131,072 samples. A late start beside a dead polarisation blanked the whole fold, and a late link's fill stayed for the whole scan. | A second stage adds up a census of each stream over all its time, and judges by that. |
| A channel with a deviation of 0.2 steps has runs of 128 zeros. Dropping them raised its level 14 times. | Zeros count only if under four fifths of the values between the runs are zero. |
| A slow tone in 1 or 2 bits holds a level. | Levels count only if the runs don't come in opposite signs. |
| A packet of 8 KiB in 64 channels has only 64 values of each stream. | The lowest value needs 32, unless the stream often clips. The watch still tries one in 128, but at other times in each channel. |
| Floats of 128 transformed to zeros. The rule was meant for joins, which in fact read as 16 bits, so their fill stayed. | Another coding's lowest value counts in floats and in 16 bits, but only among noise. That also serves 32-bit VDIF, and copies that were stored as floats. |

## Left

- A packet that is spread over so many channels that each has under 64 values of it in 2 bits, or 32 in offset binary, is not found. It raises those few samples about fourfold in 2 bits, and a hundredfold in 8.
- Zeros in floats still dim a fold, as in a copy of an 8-bit recording that was stored as floats. `TestZerosAmongFloatsDoNotDimAFold` is expected to fail. Counting them would change users' padded arrays, and refuse their complex responses.
- A noiseless signal that is switched to exact zeros can't be told from fill.
- Plots and SQL weigh fill by the zeros that they have read, so a plot of a part of a channel is dimmed there.
