# A few sparks hid a burst

- **How it showed.** In seeded filterbanks, a burst of S/N 17 crossed 1 to 11 sparks of S/N 15 to 3,000. It was found in 185 of 200 if they filled the band, and in 157 if they filled a part.
- **Cause.** So few are no train, and one was left out alone only if it had half of the band and 24 deviations in a strip. A spark that stays gives the burst's track most of its sum, or gives a brighter candidate whose rejection takes the burst with it.
- **Fix.** From definition 5 on, three strips and 12 deviations will do, if the chain is as straight as before. One edge may be a sample out, since noise or the burst itself moves it. On the same seeds, 192 and 184 are found.
- **Options.** With [the test of stairs](trains-that-make-a-stair.md) not yet limited, 300 other seeds gave 251 and 213 by the old rule, 251 and 249 with three strips, 271 and 254 with 12 deviations too, and 277 and 256 with 8.
- **What failed.** With 8 deviations no more were found on those seeds, and `bench/search/bursts.py 68001 3` showed a real cost: the fifth percentile of narrow bursts' S/N fell from 0.907 of the ideal to 0.825. With 12 it prints what it did before.
- **Cost.** Of 2,400 single bursts, many with a sweep near their width, 4 fewer are found, with the test of stairs. A brighter burst that is wide and narrow in band may lose a part, and so some S/N.
- **Left.** Sparks in one or two strips, or that overlap each other, still hide some. So can a smooth one whose ragged edges seem to tilt. So do those that blank most of a burst's sweep.
- **Test.** `TestAFewSparksInAPartOfTheBandHideNoBurst`.
