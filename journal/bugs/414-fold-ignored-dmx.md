# A fold was dedispersed at the DM line alone

- **Found by** a model tester who wrote none of the code.
- **How it showed.** With a `DMX` of 0.02 at 350 MHz, the pulse kept 56% of its height.
- **Cause.** The default DM was read from one line.
- **Fix.** The predictor's delay across the band, in the middle of the scan, gives the DM. That is taken if it differs by over 5e-4 of a turn, and the file has a term that varies the DM or the difference is more than the Earth's motion gives. A polyco has no such delay, so with one that file needs `--dm`.
- **Options.** Adding up the terms ourselves would give rounder numbers, but would repeat tempo2's solar wind and interpolations, and could drift from them. Always taking the predictor's DM would change every fold by a part in 10,000.
- **Cost.** None in time. The default name keeps the line's DM, so that each night's result is called alike.
- **Test.** `TestAFoldTakesTheDMOfItsOwnNight`.
