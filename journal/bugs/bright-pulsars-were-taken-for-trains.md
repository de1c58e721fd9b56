# Bright pulsars were taken for trains, and trains for pulses

- **Found** as known issues, after [the fix of trains](steps-and-trains-still-hide-pulses.md). A model tester then showed that scattered pulses with a sloping spectrum were lost at up to 3.3 times their width.
- **How it showed.** Of 40 pulses of S/N 400 that swept by three eighths of their width, 2 were listed. A wide pulsar's edges were taken for steps. Five smooth trains in different bands gave rows of S/N 250, and hid a burst.
  Commit 7ae9a93a lost such pulsars too, though fewer: its marks took their middles for sparks, as they did a lone pulse's beside a train.
- **Cause.** A chain was judged by the whole samples at which its flashes began and ended. Those show no short sweep, and the end of a tail goes by its brightness. Impulses that overlap by chance have edges that do seem to sweep.
- **Fix.** The centroid of each strip's power is fitted against its delay. A chain that leans is no impulse, spark or brief step. A strip in which most chains lean a little has a pulsar.
  A chain that leans is still left out if two to four trains explain it: it is like them in every strip, and no steadier or straighter than they could be. Blanks take an impulse's wings, and no longer follow a pulse that it crosses. Definition 4 is not released, and was amended.
- **Cost.** None showed on noise, above the 20% by which runs of `BenchmarkAgainstItsFilterbank` differed on a busy machine.
- **Tests.** `TestABrightPulsarWithAShortSweepIsNoTrain`, `TestABrightPulsarWithAShortSweepIsListedHoweverTheJobIsCut`, `TestABrightPulseKeepsItsMiddleBesideATrainOfSparks`, `TestAGiantInAPartOfTheBandLosesOnlyWhatATrainCrosses`, `TestManyTrainsAtOnceGiveNoRow` and two cases of `TestPulsesAndDriftsAreNeitherStepsNorTrains` fail without it.

These are synthetic filterbanks. The rules were tuned on all but the second trial, whose seeds were new.

| Trial | 7ae9a93a | Before | Now |
|---|---|---|---|
| 320 pulsars that sweep by 0.1 to 0.8 of their width: rows, of 3,054 with no search for sparks or trains | 2,478 | | 3,051 |
| 120 filterbanks with 1 to 32 trains, and one burst of S/N 15: bursts found | 0 | 82 | 118 |
| and false rows | 4,832 | 1,049 | 48 |
| 1,152 pulses of S/N 20 to 600 among like trains, many with too short a sweep to list: found | 623 | 738 | 834 |
| and false rows | 1,048 | 144 | 0 |

## What failed

- Sparing a chain only if its fit was good lost the pulses that an impulse crossed. The scatter now only widens the slope's error.
- Letting trains take any chain up to twice their brightness lost 7 of 8 pulses of S/N 600 among 16 trains. Heights are logarithms, so twice is a great deal.
- Counting a chain's bright strips alone, to see how many trains it would need, failed where one impulse outshone the rest of a pulse.
- The first rules gave 5 false rows on the seeds that they were tuned on, and 90 on new ones. Trains of nearly one period overlap the same way for a whole cell, and so passed for a pulsar. Their centroids make a stair, which now has no slope.
- A giant in a third of the band was linked to each impulse that it crossed, and went with it. A flash that is far longer than its chain's is now no impulse.

## Left

Impulses that overlap in two or three neighbouring strips are, in an outline, just what a pulse in those strips is. To take them would take real pulses too, so they can still give a row: `TestNarrowTrainsThatKeepInStepGiveNoRow` is expected to fail. [A later attempt](trains-that-make-a-stair.md) halved such rows.
A pulse is still lost if it is like the trains around it, and sweeps by no more than a few times its width. Among three such trains, 5 to 7 of 8 were found, where 6 to 8 had been.
