# `--rm` halved the power beside gaps

- **Found** by a model tester who wrote none of the code (bug 225).
- **How it showed.** For 13 µs beside each gap and end, noise had half its level at weight 1.
- **Cause.** Gaps and edges took no account of the polarisation filter's delay.
- **Fix.** Gaps grow by that delay, and are zero there. `trim` drops as much from the recording's ends, and otherwise those have no weight.
- **Cost.** Trimmed results are shorter by twice the delay.
- **Wrong guess.** That swept gaps need not grow, since their sweep is far longer than a rotation's delay. A fine channel's is not: with a delay of 90 samples, a sweep of 2,600 and 64 channels, values of low weight were 4.9 times the noise. Now such a gap becomes a plain one over its channel's sweep, unless the delay is under a tenth of the sweep's root (`TestDerotatedNoiseKeepsItsLevelBesideASweptGap`).
- **The script.** Its script gives no `FD_POLN`, so `--rm` now refuses it. With `FD_POLN=LIN` added to its ingest, it passes.
- **Tests.** `TestDerotatedNoiseKeepsItsLevelBesideGapsAndEnds`.
- **What is not the rotation's.** A value of one spectrum whose weight is under 0.2 averages 1.2 to 1.7 times the noise, with `--rm` or without. A fine channel's window blurs a gap's edge over about a frame, and a weight takes it as sharp. That is under a tenth of a whole spectrum's power, and its neighbours lack as much.
