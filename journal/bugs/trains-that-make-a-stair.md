# Trains that make a stair gave false rows

- **Found** as a known issue, after [an earlier attempt](bright-pulsars-were-taken-for-trains.md). It is smaller, and still open.
- **Cause.** An outline has 16 strips, so impulses that overlap in neighbouring strips look like a pulse there. The test of a candidate then compared its track with one undispersed boxcar, which a stair of several beats as a pulse does.
- **Fix.** A candidate's band is cut into up to 64 parts, and each goes to the best line or to an undispersed tread (`pulse/stairs.go`). It must pass the threshold without the treads. That is done only where the noise beside it has under 0.4 of the measured variance, which shows that something recurs.
- **Cost.** Each candidate that passes the other tests is summed at up to 66 more offsets. That was not timed.
- **Tests.** `TestTrainsThatMakeAStairGiveNoRow` fails without it, and `TestABurstThatDriftsDownTheBandIsNoStair` without its limit on the noise.

Each trial is 200 synthetic filterbanks of 64 channels, on seeds that no rule was tuned on. Definition 5 also has [the fix for sparks](a-few-sparks-hid-a-burst.md).
Trains have an S/N of 30 to 300 and widths of 1 to 20 samples, and share their filterbank with one burst of S/N 17. These are harsher than the earlier attempt's.

| Trial | Definition 4 | Definition 5 |
|---|---|---|
| 2 to 4 trains in step: false rows | 2,890 | 1,150 |
| and bursts found | 150 | 169 |
| 2 to 32 trains with their own periods: false rows | 608 | 552 |
| and bursts found | 162 | 162 |
| pulsars of S/N 15 to 500 that sweep by 0.3 to 8 widths: pulses found, of 5,901 | 5,711 | 5,711 |
| the same in under half of the band, of 5,744 | 5,036 | 5,034 |
| with two components whose spectra differ, of 5,901 | 5,897 | 5,897 |
| single bursts of S/N 10 to 1,000, of 600 | 499 | 499 |
| the same in a part of the band | 537 | 536 |
| with three components that drift down the band | 596 | 596 |
| the same in a ninth of the band | 205 | 202 |

`bench/search/bursts.py 68001 3` found all 60 bursts and no false row, and printed the same S/N as definition 4.

## What failed

These are on the 100 seeds of the tuning, where definition 4 gave 1,354 false rows in step and 377 out of step, and found 2,896 pulses of broad pulsars.

| Variant | In step | Out of step | What it lost |
|---|---|---|---|
| Treads against pieces that follow the trial's track | 965 | 327 | 10 pulses |
| The same, with dearer jumps along the track | 258 | 97 | 795 pulses. The track's delays are rounded, so a stair fits a bright pulse better than it does. |
| Treads against one fitted line | 216 | 36 | 66 pulses, whose middles lay between two samples |
| A line that may take either sample, and costs in units of the local noise | 131 | 48 | 6 pulses |
| Each part in units of its own noise | 213 | 78 | 17 of 78 bursts among trains |
| The fourth, with dearer treads | 192 | 96 | **74 of 300 bursts that drift down the band**, as repeaters' do |
| And with dispersed treads as rivals | 761 | 250 | 16 of those |
| Only where the noise is under 0.4, as taken | 438 | 346 | none of those |

The loss of drifting bursts showed only once a trial had them. Any further attempt needs that trial first.

## Left

Where trains are mostly blanked, the noise is as measured, so what overlaps by chance is not judged. The search stage does not know of the blanks. If it did, they could open the test too, and take 346 rows to about 100.
Levels of 0 are no stand-in for them, since lost packets give those too.
A boxcar that is wider than the impulses hides a small stair, so `TestNarrowTrainsThatKeepInStepGiveNoRow` is still expected to fail.
