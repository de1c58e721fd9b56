# Gaps that recur at a fold's period made a pulse

- **Found** by a model tester who wrote none of the code.
- **How it showed.** Noise with a gap of 100 samples in every turn, folded in 64 channels, had a bin at 2,593 times its level. `verify` agreed.
- **Cause.** A weight takes each frequency to arrive at one instant. A channel's response is blurred by its frame, by the chirp's Fresnel zone and by its window's tapers, so power leaks from valid frames into lost ones.
  The least weight, 0.05, was of a bin's sum. So a sliver of weight in each of many turns passed it, and divided many turns' leak. The valid bins beside the gap dipped too, by many deviations.
  One gap does the same to the band's sum in a filterbank of many channels at a low DM.
- **Fix.** Definition 5 estimates each value's leak from the gaps alone, and clears the value if that is over 1.5 times its noise, or 4 times that of the channels which an edge meets together (`recipe/leak.go`).
  The estimate keeps its sign while it is summed over edges, so gaps at random phases cancel and cost nothing. Other values and weights are as before. The reference takes the same probes, and integrates them by Simpson's rule.
- **Tests.** `TestNoiseIsFlatBesideGapsThatRecur` holds nine kinds of job to the noise's own statistics by both methods, and sees definition 4 fail each. `TestGapsAtAnotherPeriodCostAFoldNothing` is its control.

## The options

| Way | Outcome |
|---|---|
| Leave out spectra of little weight, or raise the least weight | Not built. It would end the pulse and leave the dips, which are as significant in a long fold |
| Drop all frames near a gap | Not built. A fold with a gap in every sweep would be empty |
| Weigh by the response's true energy | Not built. It alone loses nothing. But it has no closed form, the tails of a sharp band never end, and it would be exact only for a flat bandpass |
| Bound the leak by the number of edges | Not built. That grows faster than the noise, so it would clear long folds with random gaps |
| Move the gaps by ±d, for d growing fourfold | Built. It missed valid islands that lay between two shifts: with 90% of each turn lost, the band's sum was still 55 deviations out |
| Smear the edges over ±d | Kept. That case is then cleared. A ramp's two corners give a cubic in closed form. But 5 of 181 random jobs were still 6 to 25 deviations out |
| In a fold, also draw the ramp out | Kept. A smear is zero at a ramp's very corner, and a ramp of whole turns folds flat however it is smeared. At a share of 0.5, a sweep of one turn went only from 26 deviations to 20. At 1.5 it was flat, but sound folds were cleared, so that share is for sweeps near a multiple of half a turn |
| Halve the longest spread, for speed | Undone. Its greater share cleared more of a zapped filterbank than a test of those allows |

The shares were chosen in numpy, against the exact expectation for white noise, over sweeps of 0.3 to 100 frames. The worst leak that passed was typically 1.5 to 2 times the limit, and at most 7 times.

- **Wrong guess.** That one blur would serve all of a dedispersed input's gaps. Its ends have no sweep, and lost samples of full weight until each kind had its own probes.
- **Found on the way.** The transposes' last stage took a step's recipe for the whole, so its check of imbalance did not know of an earlier dedispersion.

## Measured

487 random jobs folded or averaged 2^23 samples of noise with a gap once or twice in each period: 1 to 256 channels, sweeps of 0 to 100 frames, losses up to 90%, and some with `--sk`.
By definition 4, 173 had a value or a band's sum over 6 deviations out. By definition 5, none did. The first half of those jobs had guided the probes. 365 kept at least 95% of their weight, and 34 under half.

Times are for 2^26 samples at DM 70 on three cores of a busy machine, in three alternating runs. The gaps were at another period, and none of these jobs lost any weight.

| Job | Gaps | Definition 4 | Definition 5 |
|---|---|---|---|
| Profile, 512 channels | 68 | 0.48 to 0.55 s | 0.54 to 0.67 s |
| Filterbank, 512 channels | 68 | 0.95 to 1.06 s | 1.11 to 1.25 s |
| Profile, 64 channels | 3,860 | 0.34 to 0.38 s | 0.39 to 0.44 s |
| Profile, 512 channels | 3,860 | 0.71 to 0.75 s | 2.67 to 2.88 s |
| Filterbank, 512 channels | 3,860 | 1.27 to 1.33 s | 2.21 to 2.44 s |

A job without gaps, blanks or padding does no more work. A search keeps its own rules.

## What is left

The leak is an estimate, and not a bound. It takes no account of a stop band's own edges within a ramp, or of a stored response that rings for long.
If gaps recur at the period, and a turn has few frames or a channel's sweep fills much of it, most bins or all are cleared, where the true leak may be small. True weights would keep those, and are the next step.
