# A predictor drifted from tempo2's phase in a wide, low band

- **Found by** a model tester (bug 332): a close binary at 40 to 80 MHz drifted by 14 µs.
- **Cause.** Every predictor had two terms in frequency, and was accepted up to 0.01 of a turn as a root mean square.
- **Fix.** tempo2 already tests a predictor against its own phases, on a grid five times as fine as the fit. The clients now read the worst error from that, and go on to finer
  attempts, which the node lists. The first attempt's terms are estimated from the band, the DM, the orbit and any `FD`, so it nearly always does, and SQL's users are told the same.

| That binary, for 16 minutes | Worst error | Bytes | One run |
|---|---|---|---|
| 12 terms in time, 2 in frequency | 113 µs | 1,092 | 0.6 s |
| 12 and 8 | 22 ns | 3,371 | 1.2 s |
| 12 and 16 | 2.3 ns, which is tempo2's rounding | 6,421 | 1.1 s |
| 16 and 32 | 3.3 ns | 16,578 | 1.7 s |

For half an hour at 1,100 to 1,900 MHz, 74 of 80 real files passed at the first attempt, in 0.7 to 1.0 s, and one at the second. Five were refused: their `DE414` ends in 2020, after which tempo2 is tens of seconds out and says nothing.

- **Path not taken.** Always using 16 terms would cut the longest scan from 48 hours to 12, since a predictor may have 256 KiB. A narrow band would do for the fold, but an archive of a part of the band needs the rest.
- **Wrong guess.** Shorter segments were expected always to help. Where the pulsar is below the horizon, tempo2's troposphere has poles, and segments of 300 s missed by 535 µs where those of 1,200 s missed by 53.
  So the finer attempts leave the troposphere out, and a simulated scan at the horizon folds where it was refused.
- **Found on the way.** A scan of 840 s, with its margins, is exactly one step between segments, so tempo2's last segment could have no length. Such a request is made 2 s shorter.
- **Cost.** A scan across a step of over about 1e-3 of a turn, as at a glitch or the edge of a `DMX` range, is refused where it was smoothed over. [Testing](../testing-the-fixes-of-ephemerides-and-formats.md) found the second common, and mended it.
- **Tests.** `TestAPredictorFollowsTempo2AcrossTheBandAndTheScan`, `TestAPhaseThatNoPredictorFollowsIsRefused`, and `test_a_predictor_that_misses_is_made_finer_or_refused`.
