# One tolerance for every result

Release 0.2.0 measured error against the result's own norm, with one exception for narrow responses. Float32 rounds in proportion
to what is transformed, so jobs that kept little of their input ended as done outside the tolerance: a notched tone, a trimmed
spike, or a shift past the end. A filterbank of amplitude 1e-23 was all wrong, since its squares are below float32's range, and the
self-check's two sides lost them alike.

## The scale

For voltages, the input's norm times the largest gain, S, is the natural scale. For means of n powers there were three candidates:

| Scale | |
|---|---|
| S² / n | True, but looser than need be by about the root of the number of values. |
| Compare the roots of the powers | Tight, but it needs each value's count, and has no plain form for cross terms. |
| **a (√p + 1e-6 a)**, with a = S / √n and p the largest value | Follows from the voltages' bound by Cauchy-Schwarz. For noise it is the result's own norm times √(peak / mean). |

Results that keep half the energy or more are still measured against their own norm, which is stricter.

The share of the tolerance that the worst job used, over voltages, two filterbanks and a profile, by both methods where both
apply (`go test -v -run 'AnyAmplitude|KeepLittle' ./internal/dsp/method/transpose`):

| Input | Share |
|---|---|
| a tone of 1 to 1e9 times the noise, notched out | 0.15 |
| a spike of 1 to 1e9 times the noise, trimmed off | 0.25 |
| a spike with no noise, trimmed off | 0.08 |
| a shift past the end, with `pad` | 0.10 |
| amplitudes from 1e-44 to 1e37, of those not refused | 0.15 |

## Small amplitudes

Scaling the input by a power of two would save some of these jobs, but a power of 1e-46 can't be stored as a float32 at all. So
tasks measure the floats that they read, with the vector kernel for energy, and the job fails before its commit if they are too
small. Inputs of whole numbers skip this. Large amplitudes were already refused.
