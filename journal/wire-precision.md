# Three bytes a number on the wire

## The problem

The two exchanges of the transposes carry 16 of a job's 26 wire bytes a sample. A byte costs about 6 ns between real
machines and 1.3 CPU-ns on one machine, so dropping the fourth byte of each number is worth about 23 ns or 5 ns a
sample. The promise is a relative L2 error of 2e-6, and float32 arithmetic uses 3e-7 of it.

## Options

| Format | Bytes a complex sample | Error of one pass | Built |
|---|---|---|---|
| float32 | 8 | none | yes |
| float32 with its low byte cut | 6 | about 6e-6, by arithmetic | no: it breaks the promise |
| 21 bits each, an exponent for each sample | 6 | about 4e-7 whatever the signal, by arithmetic | no |
| 24 bits, one scale for 64 samples | 6.06 | 1.2e-7 on noise, 2.6e-7 with a bright pulse | yes |

The block is short because of pulses. After the column transforms a pulse is one large number in every row, and the
numbers beside it lose digits to its scale. That error grows with the root of the block's length, so 256 samples
would give about 8e-7 a pass at worst, and a scale for a whole tile has no useful bound.

## Measured

Relative L2 error of a whole job against float64, in units of 1e-7: 2^22 float32 samples, `wrap`, the worse of DM 0 and
DM 500. A length of 2^22 - 3 has four exchanges.

| Signal | 2^22, four bytes | three | 2^22 - 3, four bytes | three |
|---|---|---|---|---|
| noise | 2.8 | 3.2 | 6.0 | 7.0 |
| a tone 1e4 times the noise | 2.8 | 3.1 | 6.2 | 8.4 |
| a pulse 1e6 times the noise | 2.7 | 4.6 | 6.1 | 8.6 |
| both | 2.3 | 3.0 | 6.0 | 8.2 |
| one sample in 64 is 1,000 times the rest | 2.6 | 4.5 | 5.8 | 8.3 |

`chirpdb bench --log2 28 --method transpose --placement stay` on 4 local nodes and tmpfs, three alternating rounds of
five jobs. The machine was shared, with a load average of 28 to 46 on 32 cores.

| | Wire bytes a sample | Medians, s | Fastest, s |
|---|---|---|---|
| four bytes | 21.5 | 1.07, 0.74, 1.03 | 0.70 |
| three bytes | 18.6 | 0.83, 0.79, 0.82 | 0.74 |

In cache, packing takes 0.22 ns a sample and unpacking 0.11, so 0.65 ns for both exchanges. The copies that they
replace were not free either.

## Decision

Three bytes. The worst error seen leaves a factor of 2.3, and the bytes fall from 26 to 22.1 a sample. On one busy machine
the gain in time is within the noise. The two were not compared on separate machines, where the wire sets the time. Both
formats are in the commit "Build four-byte tiles and contiguous results beside the defaults, to measure them".

## What went wrong

- The first kernel found a block's scale and then packed it, and took 0.40 ns a sample: a vector maximum, a store, 16
  scalar maxima and a division, each waiting for the last. Doing each step for 16 blocks gave 0.22.
- Packing looked bound by memory latency, so a loop that touched each cache line beforehand was tried, as Go has no
  prefetch. The three stages took 10.9 ns with it and 10.7 without, and it was dropped.
