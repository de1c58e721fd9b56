# Reading the numerics

## The problem

Each method had its own tests against the float64 reference. But options were mostly tested one at a time, and the reference takes its frames, phases and lists from the same recipe as the methods do.
So one who had written none of it read the kernels, the methods and the exports, and had to show each flaw by a failing test.

## Flaws

| Flaw | Effect | Found by | Fix |
|---|---|---|---|
| A strong carrier hid impulses from `--sk` | Under a carrier of 100 times the noise, 30% of the signal-to-noise came back | A known failure, at 1,000 times | [A third test](interference.md#a-strong-carrier), outside the steady bins |
| A cell that a gap left fewer than 32 blocks was not tested | Its carrier passed whole, and nothing was reported. That is 3% of the ends of long gaps | Reading. The reference did the same | Blank it |
| What `--zap-time` covered rang through a stop band | An impulse of 10,000 times the noise left 9 times the noise outside a closely fitting range | numpy: arrival phases were out by up to 0.35 turn. The reference did the same | The blocks around it go, as around a gap. That left 0.02 turn at worst |
| With `--zap-time` alone, 2-bit levels were set after the blanks | Errors up to 8e-3, so `verify` failed | Random jobs | Set them first, as with a stop band |
| A profile of fine channels over `--from` could miss an inner channel's last frames | The self-check failed, at every attempt | Random jobs | Widen the grid by a channel's sweep |
| Without vectors, 1,024 powers went into one float32 | A steady tone was out by 1.5e-5, or failed the self-check | Random jobs | Add in parts of 32 with 1 or 4 lanes |
| An 8-bit `.sf` whose first row held a 0 in every stream had offsets of 0 there | PRESTO then ignores the offsets of all rows | Reading. Only a row of nothing but zeros was guarded | 0 gets code 1 |
| PRESTO misread a `.fil` of four products | No pulses, and no message from PRESTO | Known | Below |

The grid is placed by the outermost channels, because delays run one way. But a channel's frames end at the earlier of two times, its stretch's end and the input's, and that earlier time peaks inside the band.
Its new test asks every channel, and does no arithmetic, so it could be run on 300,000 jobs.

## Four products in a `.fil`

A filterbank of four products is to be exported whole, and PRESTO takes a `.fil`'s products for successive spectra. The export's note said so, but a file outlives its note.

| Option | Why not |
|---|---|
| Total power unless `--products 4` | The default would lose what the job was asked to make, and PRESTO would still misread the other file in silence |
| Total power, and a second file with all four | Five quarters of the bytes and two passes, and `*.fil` finds both |
| **Add the key `period`, which SIGPROC defines and PRESTO refuses** | Chosen. A reader that knows only PRESTO's keys refuses the file too, even if it could read four products |

PRESTO's header reader, built from its source just after 6.0.1, stopped with `unknown parameter: period`. DSPSR's `digihdr` and blimpy opened the same file with four products.
A float `.fil` stays total power, as in release 0.2.0, and now has a note that says how to get the rest.

## What found nothing more

- **Random jobs against the reference.** They crossed every coding, edge, reference, selection, output and kind of interference with gaps, dedispersed inputs, sections and twins. Signals were noise, tones, constants, impulses, steps and
  zeros, of amplitudes from 1e-25 to 1e18. The last 4,500 runs were all within the tolerance or rightly refused, with 16, 8 and 1 lanes, and 35 of them with NEON under emulation.
  Tests of one option at a time had passed all three flaws that these found, in the first 3,200 runs.
- **numpy alone,** dispersing pulses and reading the `.ar` files. In 96 folds, over real and complex samples, both sidebands, references, stretches and bands, across midnight, the mean phase was within 3.1e-4 turn, or a fiftieth of a bin.
- **163 programs of 2^33 to 2^42 samples** by sub-bands had no overflow in their amounts or needs, and 276 of their split and detect tasks passed their self-checks. No result of that length was compared.
- **Phases at 2^42,** by arithmetic. A whole-sample shift is a 64-bit fraction times the bin's number, which is out by up to 1.5e-6 radian there, and by half as much for each halving.

## Not fixed

- `--sk` takes zeros that are not marked as gaps for data. If they fill half a cell, the rest looks like impulses. That is from reading.
- With `--band` inside a channel and no noise at all, `--sk` tests rounding errors, and `verify` disagrees.
- Where only one polarisation has a gap, `--sk` does not test the other, and voltages keep it.
- The cost model does not expect the third test of `--sk`.

## Not read

The generated files; the reference's transforms, views, levels, comparisons and spot checks; `flowtest`; the readers of recordings, and the `.npy` and DADA exports. No whole PRESTO search was run again.
