# Gaps, weights and 2-bit levels

## The problem

Release 0.2.0 read a gap as zeros and detected them like any sample. With every eighth file missing, noise of power 560 gave a
profile at 490, and the result said "gaps none". A short last sub-integration's empty bins were drawn as zeros. And fixed 2-bit levels
left a trough beside a bright pulse.

## What a weight is

After dedispersion a gap is not a range of samples: each frequency meets it at another time. A gap shorter than the sweep leaves no
sample empty, and lowers many. So a weight is the valid share of the band, averaged over the sample's time. That has a closed form
(`weight.Loss.Of`), whose cost doesn't depend on how many frames go to one value. The reference integrates the same thing by quadrature.

## Where weights are kept

The alternatives here were weighed by reasoning, and only the chosen ones were built.

| Choice | Alternative | Why |
|---|---|---|
| Filterbanks and profiles store weights as further streams, only where some are not 1 | Derive them from the gaps when read | Weights that depend on the data, as from excision, could not be derived. As streams they get copies, checksums, repair and moves with no new code. |
| Voltages store only their gaps, marked as swept, and weights are derived | A weight for each sample | That would add half to the largest results. A gap at the reference frequency, with the result's DM, gives exact weights, also after a second dedispersion. |
| The tasks that make voltages add up the weights, in the cells beside the power | The last stage works them out | One task would walk every gap of a sub-integration, and could not know what another had excised. Cells grow only if the input has gaps or is padded. |
| Tiles hold the valid weight | They hold the lost weight | A bin of a million lost frames would keep 0.06 of a frame from float32 rounding. |
| A gap in one polarisation blanks both | A weight for each product | Four times the weights, for a rare case, and PSRFITS has one for a channel. |
| A weight under 0.05 gives no value | Always divide | Plain frames leak a tenth of a channel's power into the next, which a tiny weight would turn into a false pulse. |

**A complex response is refused** for a filterbank or profile of a signal with gaps. Weights are worked out from the DM, but a response's phase
can hold a delay of its own, even a whole chirp. That moves each gap away from its weights, so the means were over the wrong samples, with
no sign of it. Until then the docs only said so. A stored table of phases has no closed form for where a gap goes, and a real response has
no such delay, so the error asks for a real one, with the dispersion as `--dm`. Voltages store no weights, and still take either.

Each task reads only the gaps within a sweep of its own samples, and each stored piece keeps those of its own range.

## Measured

2^25 dual-polarisation samples of 400 MHz at DM 3, to 512 channels, on 3 local nodes and tmpfs. Medians of 7 alternating runs, at a load average near 60
on 32 cores, so differences under a quarter mean nothing. The gapped input lacks every eighth file, which makes 64 gaps.

| | Definition 1 | With weights |
|---|---|---|
| Profile, no gaps | 0.35 s | 0.33 s |
| Profile, gaps | 0.35 s; level 490 | 0.38 s; level 560.1, as without gaps |
| Filterbank, no gaps | 0.38 s | 0.36 s; the same bytes stored |
| Filterbank, gaps | 0.46 s; band mean 490 with a deviation of 8.4 | 0.35 s; 559.2 and 3.4 (560.1 and 3.1 without gaps) |

A profile of one product doubles in size, since it always has counts. So does a filterbank, over the stretch that has gaps.

What leaks past the edges of gaps has [a limit of its own](bugs/periodic-gaps-made-a-pulse.md). Interference lowers weights by the same means: see [its entry](interference.md).

## Exports

At first only values of no weight were filled. The sample beside a gap then had a small weight, and came out at 2.5 against a level of 18:
an honest mean of very little data, but an outlier to a search that can't see weights. Values under half weight are now moved towards the local mean.

## 2-bit levels

On a pulse that raises the recorded power by 80%, with a sweep of a quarter turn, the true trough and peak are 0.99 and 7.1.
Fixed levels give 0.87 and 4.9. Levels that follow the power give 1.06 and 6.4.

They are set as samples are read, so every method and its self-check see the same ones. A gap is known by its zeros, since no level is 0.
It takes 3.7 to 4.2 ns a complex sample at a load average of 70. Working on two floats in one 64-bit word, as the commit "Set 2-bit levels
two floats at a time, to measure it" does, took 3.0 to 3.9, which did not pay for its obscurity. Counting states in the packed
bytes and decoding once was not tried, and is the next step.

## A plot's S/N beside a gap

Each channel is measured against its own mean, and each step or bin against the noise of what is valid in it. While a gap's edge sweeps across a channel in 32 steps or more,
the drift in that channel's level is taken out. That also lowers a pulse there whose width nears a sixteenth of that sweep.
