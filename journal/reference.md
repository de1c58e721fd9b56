# The reference, and how precise a recipe must be

All times are from one 32-core EPYC that other builds and tests were using (load average 6 to 17), with
`GOMAXPROCS=16`, one run each. The input came from the generator, and the "result" was zeros, so no storage is counted.

## The problem

Every result is promised to 2e-6 of a float64 reference. That means something only if the reference is right, can't
share a mistake with the methods, and can be run at the sizes that matter.

## Phase needs more than float64

For 1,024 channels over 400 MHz near 600 MHz at DM 3000, the textbook phase reaches 3.5e9 turns. In numpy, float64 and
`longdouble` gave responses that differ by 3.8e-6 rms: twice the whole tolerance. So neither side uses it as written.

- **Recipes** split a channel's response into its own chirp, a phase, a fractional delay and a whole shift, in
  double-double arithmetic. Every worker resolves the recipe for itself, so this had to be quick and the same
  everywhere: 4,096 channels take 0.7 ms, and products are rounded explicitly so that no compiler fuses them.
- **The reference** multiplies the textbook form out in 160-bit `big.Float`, takes the phase and slope at one bin, and
  continues in float64 for at most 4,096 bins or 1e4 turns.

A property test holds the two to 1e-9, plus the float64 rounding of the channel's own chirp. That rounding is why a
channel's own phase is limited to 2^30 turns.

## Independent evidence

| Against | Case | Relative L2 |
|---|---|---|
| numpy | `fft` of 4,194,301 samples (prime) | 4.8e-15 |
| numpy, `longdouble` phase | 400 MHz at DM 500, 2^22 | 3.2e-12 |
| the same | real input, lower sideband, `pad` | 1.5e-14 |
| the same | the 1,024 channels above | 1.1e-9 |
| the same | filterbank and profile, 4 products | 1.2e-13, 1.8e-14 |
| baseband-tasks' complex64 output | both sidebands, pulse at sample 30000 | under 3e-7 (a test) |

The generator adds a check with no chirp formula in it: its pulses are tones swept by the delay law, and a test requires
them to collapse onto the predicted sample for both sidebands, a negative DM and several channels.

The reference does take three things from the recipe: lengths, the samples kept, and each frame's phase bin. Those have
their own tests against brute force and closed forms.

## One algorithm for memory and disk

Short transforms are gonum's: slow, but written by others. Long ones are two in-place passes over a matrix, which leave
it transposed; run backwards they restore it. The matrix is mapped memory or a file, and nothing else differs. Large
prime factors go through Bluestein on the same type.

| Dedisperse and compare | Wall | Peak memory |
|---|---|---|
| 2^26 | 1.5 s | 1.8 GB |
| 67,108,859 (prime) | 10.1 s | 6.8 GB |
| 2^28 | 5.2 s | 5.8 GB |
| 3 x 2^28 | 21.0 s | 14.3 GB |
| 2^28 in a file, 8,192 rows | 44.8 s (312 s in the kernel) | 1.7 GB |
| 2^28 in a file, 256 rows | 22.4 s (63 s in the kernel) | 3.3 GB |

The wrong guess was that 4 KiB, one page, was a large enough unit for a column pass. Sixteen threads making such calls
on one file spent four times as long in the kernel as in arithmetic. Files now get as few rows as keep a row within a
chunk ("Give a reference on disk fewer, longer rows"). The file stayed in the page cache in both runs, so these figures
say nothing about a real disk. 2^33 needs a 128 GiB file, and has not been run.

## A check for 2^33

The first idea was a few exact output samples or bins from one pass over the input. It was dropped before being built:
one output sample needs the whole impulse response, which is itself a full-length transform; a bin needs the untrimmed
output, which isn't stored; and either way a bin means reading all 64 GiB of the result.

`SpotCheck` passes both sides through a Gaussian band filter instead. That removes the band edge, the only reason that
an output sample depends on the whole input, and it shortens the sweep in proportion to its width. So 2^18 samples of
each side give exact values. On results rounded to float32 it reports under 6e-8, and it catches every 1,024th sample
being 0.1% too large (both are tests). Sixty-four patches of a 2^33 signal, 400 MHz at DM 500, took 0.8 s.

It sees errors that spread over time, as any task of the transposes makes. It samples only 0.1% of the time axis at
2^33 and doesn't test the band edge, so it is weak evidence for the block method, whose errors are local or in exactly
that sliver. Use `Verify` for that wherever it fits. Detected results have no spot check.
