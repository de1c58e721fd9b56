# The self-check

## The problem

A job must not commit a wrong answer, whether a tile was damaged or misplaced or a task computed the wrong numbers. The
check has to cost a few vector operations a sample and never stop a good job. It can't compare bits between tasks: a
task may run twice, on processors that round differently, and tiles of both attempts may be used.

## What guards what

| Stretch | Check | When it fails |
|---|---|---|
| any tile, from its maker to its reader | a seal: xxh3 of its bytes and its place | in the reader |
| column transforms, twiddles, packing and the exchange; stored stripes | one sum with dense random weights | before the commit |
| each row transform | one time, one bin, and the energy | in the task |
| the chirp | one random bin of each row, against scalar float64, and the energy | in the task |
| each step of the sub-bands | see [their entry](subband-voltages.md#the-self-check) | in the task |
| other stored rows | a hash before and after the write | in the task |

**Dense weights, not a few bins.** The starting design compared the input's and the output's DFT at a few bins. A bin
misses damage in another band. And a strong tone's rounding errors gather in a few bins, so a tolerance that never gives
a false alarm must grow with the root of the length. That was argued, not built. The identity in
`transpose/weights.go` instead gives every sample a random weight on both sides of a column stage, for the price of
one bin. The chirp has no such identity, so rows are checked one at a time, where the root of the length is small.

## Measured

The imbalance of the weighted sums, as a fraction of the signal's norm, over 1,000 seeds at 2^18. The tolerance is 1e-5.

| Signal | Median | Largest |
|---|---|---|
| noise | 2.1e-7 | 6.8e-7 |
| a tone 1e4 times the noise, in a bin | 1.8e-7 | 7.5e-7 |
| the same, between bins | 1.9e-7 | 7.8e-7 |
| a pulse 1e6 times the noise | 2.6e-7 | 1.2e-6 |

One stored number was changed, by a fraction of the whole result's norm, with 500 seeds each:

| Size | 1e-5 | 3e-5 | 1e-4 | 1e-3 | 1e-2 |
|---|---|---|---|---|---|
| Missed | 316 | 56 | 12 | 0 | 0 |

So the chance of a miss is about (1e-5 / size)^2, and arithmetic that goes wrong by between 2e-6 and 1e-4 of the norm
can pass. One of 1,200 tasks' output, lost, is 3e-2. Damage to a sealed tile is caught whatever its size.

In a profile of 2^26 samples on a busy machine, where the stages took about 10 ns a sample, the seals took 0.9 ns, the
weighted sums 0.7 and the row checks 0.7.

## What went wrong

- **One time was not enough for a row.** Its test damaged a number between the row's two passes, and the check passed
  for all five seeds, because that number reaches only one column. Rows now have a bin and an energy check too. A change
  between the passes that keeps the energy can still pass.
- **A strong series hid a weak one.** All series of a task first shared an account. Bluestein's kernel is scaled by 1/N,
  and its tiles could be zeroed unnoticed. The fault test found it; each series now has its own account.
- **A false alarm, in the scalar build only.** A tone makes equal squares, whose rounding errors all have one sign, and
  with one lane 8,192 of them went into one float32 sum. Sums are now taken block by block, and a test aims tones and
  pulses at the very bin and time that are checked.

## Not covered

Unpacking of the input, the product with a stored response, and the scalar products between Bluestein's convolutions
are held only by tests against the reference. Input that is not finite, or large enough to overflow, is refused as
invalid. Numbers under about 1e-33 lose digits to underflow, and the check lets that pass.
