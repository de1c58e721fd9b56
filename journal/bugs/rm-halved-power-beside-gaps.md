# `--rm` halved the power beside gaps

- **Found** by a model tester who wrote none of the code (bug 225).
- **How it showed.** For 13 µs beside each gap and end, noise had half its level at weight 1.
- **Cause.** Gaps and edges took no account of the polarisation filter's delay.
- **Fix.** Gaps grow by that delay, and are zero there. `trim` drops as much from the recording's ends, and otherwise those have no weight.
- **Cost.** Trimmed results are shorter by twice the delay.
- **Left.** Swept gaps don't grow, since their sweep is far longer than a rotation's delay.
- **The script.** Its script gives no `FD_POLN`, so `--rm` now refuses it. With `FD_POLN=LIN` added to its ingest, it passes.
- **Tests.** `TestDerotatedNoiseKeepsItsLevelBesideGapsAndEnds`.
