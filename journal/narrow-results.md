# Voltages at 16 and 8 bits a number

## The problem

On a real disk a job waits for its two copies of 6 bytes a sample, and no saving of processor time helps. A prototype rounded each 64 samples
to 8 or 16 bits of their largest number, and halved such a job's time. But it left two things open.

- **Its bound was seven times its usual error.** One large number, and 127 that are half a step from zero, give 4.4e-2 at 8 bits, against 6.3e-3 for noise.
- **It met that bound while destroying what users want.** Beside a pulse of 10,000 deviations the step is 79, so the block's other samples become zero. A carrier of 1,000 deviations
  adds five times the noise's power, over the whole band. Neither shows in an L2 error, which the bright thing dominates.

## Options

| Option | Why not, or why |
|---|---|
| One scale for a stream, from its noise, as recorders do | It clips. |
| An exponent for each sample, and 6 bits for each part | By calculation, 1.6e-2 for noise, and a carrier drowns the noise sooner. Not built. |
| Rounding a block's spectrum | A carrier between bins leaks into all 64, so by calculation it gains under a factor of two. Not built. |
| Store a piece wider if it needs that | A piece's size must be known before it is streamed, and a result's before it is admitted under a quota. |
| Refuse such signals | A noise-free test tone would be refused, and only after the work. |
| **Compress such a block into the same bytes** | Chosen. A signal with a few bright things has little entropy at the noise's step. |

A coded block has one step, so every number's error is still under half a step, zeros stay zero, and the self-check is to decode it. With no predictor, a Rice code
always fits a step of 5/127 of the root mean square: 6 + 51.8/32 bits a number and 43 more make 1,018 of 1,024. A plain block is kept only if its step is as fine. So the bound is
2.5/127 for any signal, and 2.5/32,767 at 16 bits. Gaussian noise fails that test in one block of 10,000.

The predictor is fitted to each half of a block, and the better is taken. A transpose stores stripes, so time can jump within any block. That also ruled out longer blocks, which would have
had more room for coefficients.

## Measured

`go test -v -run Bright -bench Forms ./internal/dsp/packed`, on one Zen 5 core. The worst of 40 amplitudes, from 1.3 to 10,000 deviations, as the power that rounding adds to the noise's:

| Beside | 16 bits | 8 bits |
|---|---|---|
| pulses of one sample; of eight | 5e-8; 8e-4 | 1e-4; 1e-3 |
| one carrier; two; four | 0.008; 0.017; 0.085 | 0.013; 0.033; 0.13 |
| a carrier that comes and goes; in stripes | 0.004; 0.008 | 0.008; 0.021 |

At 8 bits the worst carriers were not the brightest, but those of about 40 deviations, just short of being coded. A predictor's residuals overstate the noise, and more so the higher its order.

| ns a sample, in cache | Packing twice | Unpacking |
|---|---|---|
| 24 bits | 0.5 to 0.6 | 0.17 |
| 16 bits, noise | 0.7 | 0.20 |
| 8 bits, noise | 0.75 | 0.23 |
| 8 bits, every block coded | 60 to 130 | 22 to 30 |

## What it costs

Coding is scalar. A recording whose carrier is over about 35 deviations throughout takes three or four times the processor at 8 bits, which the planner does not foresee. At 16 bits that needs 9,000. A result with next to no noise in most of its band, such as a test tone, is coded too.
Steady noise is searched once in 256 blocks, and whenever its peak doubles or halves. So a carrier that takes the place of noise as loud as itself can go uncoded for 16,000 samples.
Four carriers of 10,000 deviations, close together at 0.12 to 0.19 cycles a sample, were later found to add 22% at 16 bits.
