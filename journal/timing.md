# From a recording to arrival times

The arithmetic gave true times, but a profile left only as `.npy`, and a fold needed a polyco made by hand. All figures are from
tempo2 and PSRCHIVE of conda-forge and PRESTO 6.0.1, on a shared and busy machine.

## Who runs tempo2

Nodes run no other programs, so the client does. What to ask of it (site alias, stretch, band, the sweep beyond the ends) depends on the
whole recipe, and would have been written twice, in Go and Python. So a node works it out (`POST /v1/tempo2`) and the clients only start the
program. SQL has no client, and its refusal quotes the same request.

- A predictor's segment, taken at the band's centre, is a polynomial in time. It becomes a polyco block, and the fold did not change.
- tempo2 cuts its last segment short, so the nearest midpoint may belong to a segment that doesn't cover the time. The change between blocks is now kept within their overlap.
- A run took 4.6 to 12 s, nearly all in a million `mremap` calls. `-nobs` changed nothing. Raising `MALLOC_MMAP_THRESHOLD_` was a wrong guess: 12.0 s.
  `MALLOC_MMAP_MAX_=0` with a large top pad gave 0.99 s. With that the tutorial's timing step fell from 210 s to under 30.

## Epochs

An epoch is solved by Newton's method from the result's own record, so the input may have been dropped. For a constant period the record
gained the input's start. Archives are referred to the band's centre whatever the job's reference: the job's DM has no Doppler factor, so a
label far from the band would be wrong by up to 1e-4 of the delay to it.

## A pulsar worth timing

The generator's impulses are narrower than a bin. Dispersing bursts of noise by a transform would have tested the chirp against itself.
Instead the swept tone is multiplied by a random function of its frequency, whose power spectrum is the profile. A real function makes each
pulse symmetric, so there is no jitter that `pat` would not predict. The tone is a third of a code, so it is dithered before rounding.

| Recordings | Mean residual | Root mean square | Mean error | Chi-squared for each |
|---|---|---|---|---|
| the tutorial's 7 | 9.4 ns | 22 ns | 22 ns | 1.0 |
| 29 of 30 more: complex, real and channelised | 2.8 ns | 21.3 ns | 21.8 ns | 0.94 |

- The thirtieth was 8.5 µs out. Its pulse was at the predictor's phase 0, but tempo2 had reported that the predictor missed its own model by 22 µs.
  The pulsar was at the horizon then, which is the likely cause. A predictor that misses by over 1/100 of a turn is now refused.
- tempo2 removes the mean residual, which would make the test empty. `REFPHS TZR` stops it: a template 0.001 turn late moves every residual by 1.56 µs, and the test checks that.
- `pat -m` failed on so narrow a pulse (a singular matrix). Its default algorithm locked on to noise in single channels of single sub-integrations, and `-A FDM` did not.
- PSRCHIVE says that it corrects `RA_SUB` in the files that `pam` writes. Giving ours that column did not stop it.

Installing both programs from an empty package cache took 12 s and 673 MB.

## Files for searches

`prepdata -dm 0 -noclip` and `single_pulse_search.py` found 34 of 34 pulses and nothing else, within 0.38 of a 64 µs sample, in 8-bit and float `.sf` of
four products and in 8-bit `.fil` of total power, for both sidebands. The median was 98.7 sigma for floats and for 8-bit `.sf`, and 98.3 for 8-bit `.fil`.

- PRESTO searches only whole stretches of 8,000 samples, and drops a `.fil`'s last part-block of 2,400. Pulses that seemed lost lay there.
- Rows of a power of two left 1,500 samples of flat padding, and PRESTO reported 3 or 4 false pulses. Rows now take the multiple of 16 that pads least, and it reports none.
- PRESTO reads a `.fil` of four products as if it had one, and found none of the pulses. So the float `.fil` stays total power, and one of four products has a key that [makes PRESTO refuse it](reading-numerics.md#four-products-in-a-fil).

## Speed

The command's wall time, processor time and peak memory, with three nodes on the same machine:

| Signal | `.npy` | Other formats |
|---|---|---|
| profile, 516 MiB | 1.21 s, 2.5 s, 338 MB | `.ar` 0.64 s, 1.7 s, 386 MB |
| filterbank, 518 MiB | 0.55 s, 2.0 s, 323 MB | float `.sf` 1.65 s, 3.1 s, 587 MB; 8-bit `.sf` 0.47 s, 1.2 s, 367 MB; 8-bit `.fil` 0.61 s, 1.7 s, 356 MB |
| 1 to 15 MiB | 0.07 s | 0.05 to 0.11 s |

The worst was the float `.sf`, which held each 64 MiB row three times. Turning 64 streams at a time took it, in medians of three alternating runs, from
2.0 s, 3.0 s and 587 MB to 1.0 s, 1.6 s and 413 MB.
