# The FFT kernels

The 256-bit kernels and the shape of long rows were tuned later: see [cpu-per-sample.md](cpu-per-sample.md).

All figures are from one AMD EPYC (Zen 5, AVX-512) virtual machine that was shared and mostly overloaded (load
average 15 to 80 on 32 cores). The same binary varied by 30% from minute to minute. Choices were made on the
best of many runs, or on variants run alternately in one process. Times are nanoseconds a sample.

## The problem

Every job is a transform, a chirp and an inverse over rows of 2^12 to 2^24 samples. It has to be Go, and Go has
no fast FFT. The portable `simd` package has no shuffles, no fused multiply-subtract and no prefetch.

## The design

- **A panel has 16 columns on every processor**, real and imaginary parts apart. Butterflies then need no shuffles,
  and the scrambled order of a spectrum doesn't depend on the machine.
- **A row is a matrix of about 256 rows.** Column transforms, one transposition, then transforms of the rows as
  panels. The transposition picks rows in order of bin, so each vector of the spectrum is 16 consecutive bins. That
  makes the chirp, ordered loads and stores, and bin lookup simple.
- **The spectrum is visited in pieces that fit the level-1 cache**, between the last forward pass and the first
  inverse one. The chirp and the self-check's sums never touch memory of their own.
- **Angles are 64-bit fractions of a turn.** Twiddles for lengths past 2^36 and whole-sample shifts then wrap
  exactly. The chirp is reduced in float64, and its fraction read from the low 32 bits of the mantissa. Twiddles
  are within 1e-7; a filter with phases of 2e8 turns is within 5e-7 of one worked in 128 bits (the tests' limits).

## What was tried

The first version took 5.0 at 2^12 and 9.8 at 2^20 (without huge pages), where counting instructions promised about 2.
Within the caches the gap was the compiler's, and was found by reading its output.

| Step | Evidence |
|---|---|
| The twiddle product was a call | A method on a struct of vectors has the ordinary inlining budget; a function that takes a vector has three times that. Columns of 1,024: 0.81 to 0.51. |
| Twiddles before the inverse butterfly | The scheduler hoists every load, so 21 twiddle loads spilled the data: 146 vector moves in the radix-8 kernel. Loads can't pass a store, so both directions now twiddle after the butterfly, between stores: 55 moves. The old form is in "Add the vector FFT kernels". |
| Radix 4 only, to avoid the spills | Slower: 0.60 against 0.51 at 1,024, and 0.66 against 0.59 at 4,096. Dropped. |
| Stepping addresses by subtraction | A sum of addresses plus 64 became three instructions. 74 LEAQ fell to 23. The time saved was within the noise. |
| The chirp in two loops, with a scalar conversion in the first | It took 32% of the row step at 2^16. One loop, with ranks already in float64, took 14% of a shorter total. |
| Shuffles through `ToArch` | Each conversion is a store and a load. So the five kernels that move numbers between lanes are written on `archsimd` for AVX-512 and AVX2, and are plain loops elsewhere. |
| Butterflies on `archsimd` types | Every portable method is an inlined wrapper that leaves a no-op: 124 in the radix-8 kernel, against 26. The generator now writes that copy from the same source. It saves 0.35 (table below). |
| Transposing square by square down a panel | Reading 2 KiB runs took 21% of the time at 2^23. Going along the spectrum makes the runs 16 times longer. |
| Filtering in place | Each step writes where it has just read. It wins from 2^20, and loses below (table below). |
| Rows moved 1, 2, 4, 8, 16 or 64 at a time | Best of 21 at 3 x 2^20: 4.12, 4.01, 3.88, 3.95, 4.21, 5.48. Four. |

Best and median of 15, the four variants run alternately:

| Length | Portable | In place | `archsimd` butterflies | Both |
|---|---|---|---|---|
| 2^16 | 2.76 / 2.78 | 3.15 / 3.21 | **2.43 / 2.47** | 2.80 / 2.87 |
| 2^20 | 3.58 / 4.49 | 3.63 / 4.16 | 3.23 / 3.98 | **3.20 / 3.59** |
| 2^21 | 4.45 / 4.78 | 3.99 / 4.24 | 3.96 / 4.53 | **3.65 / 3.85** |
| 2^23 | 4.95 / 5.11 | 4.51 / 4.73 | 4.58 / 4.77 | **4.28 / 4.51** |

A wrong guess: that the shape of the matrix would matter. Heights from 128 to 4,096, with working sets from 128 KiB
to 4 MiB, all gave 4.9 to 6.0 at 2^23. What is left above 2^20 is waiting for memory, about 2 of the 4.5, and
without a prefetch instruction it can't be hidden behind the arithmetic.

## Beside FFTW and MKL

`bench/rowstep/run.sh`, on one core: FFTW 3.3.11 with measured plans, and MKL 2025.3.1. The peers multiply by a
table made beforehand, while ours computes its chirp. All three use huge pages. Each figure is a median of nine.
Three runs are shown, at load averages of 58, 83 and 67; the first was before rows were moved four at a time.

| Length | Ours | FFTW | MKL | Times FFTW | Times MKL |
|---|---|---|---|---|---|
| 2^12 | 3.1, 3.9, 2.3 | 2.2, 3.0, 1.7 | 2.7, 3.2, 2.8 | 0.7, 0.8, 0.7 | 0.9, 0.8, 1.2 |
| 2^14 | 4.0, 2.6, 2.6 | 3.9, 2.6, 2.6 | 5.7, 3.5, 3.7 | 1.0, 1.0, 1.0 | 1.4, 1.3, 1.4 |
| 2^16 | 2.8, 2.7, 2.9 | 3.7, 3.8, 3.8 | 4.0, 4.2, 4.2 | 1.3, 1.4, 1.3 | 1.5, 1.6, 1.5 |
| 2^18 | 3.1, 3.1, 3.0 | 5.6, 5.7, 5.5 | 5.9, 10.6, 6.4 | 1.8, 1.8, 1.9 | 1.9, 3.5, 2.1 |
| 2^19 | 3.3, 3.8, 3.4 | 10.9, 11.4, 11.4 | 6.3, 6.9, 6.9 | 3.3, 3.0, 3.4 | 1.9, 1.8, 2.0 |
| 2^20 | 6.9, 4.2, 3.2 | 14.8, 13.9, 12.9 | 8.8, 10.3, 8.7 | 2.1, 3.4, 4.0 | 1.3, 2.5, 2.7 |
| 2^21 | 5.1, 6.5, 4.6 | 15.6, 16.3, 14.9 | 10.6, 11.0, 10.5 | 3.1, 2.5, 3.2 | 2.1, 1.7, 2.3 |
| 2^22 | 5.4, 4.7, 5.1 | 16.2, 14.8, 15.8 | 10.9, 11.4, 11.3 | 3.0, 3.2, 3.1 | 2.0, 2.4, 2.2 |
| 2^23 | 5.9, 5.5, 5.2 | 16.4, 17.3, 17.1 | 12.1, 12.6, 11.7 | 2.8, 3.1, 3.3 | 2.1, 2.3, 2.2 |

From 2^20 up that is about three times FFTW and twice MKL, with little margin: 3 of the 12 results miss the first
mark and 2 miss the second. Below 2^14 FFTW is faster. Working out the chirp, which the peers get free, was a quarter
of our time at 2^16.

## Not measured

Nothing ran on Intel or on arm64, which is only cross-compiled and has plain-loop shuffles. Forced to 256 bits, the
row step took 6.3 at 2^16 and 12.8 at 2^20; the scalar twin took 39 and 58. Those were single runs under heavy load.
