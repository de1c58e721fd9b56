# A triggered dump gave a wrong burst

- **Found** by a model tester who wrote none of the code (bug 226).
- **How it showed.** With 0.1 s of each channel around a burst's sweep, and zeros elsewhere, the search listed the edge of the data and not the burst.
- **Cause.** As for [other dropouts](dropouts-gave-false-pulses.md). Even as gaps, the zeros would have left every cell dead, with under a quarter of its weight.
- **Fix.** Such a thin cell is searched if it has the weight of 32 samples. Its baseline is flat, and its rough mean tilts no neighbour's.
- **Cost.** None beyond that of finding dropouts.
- **Tests.** A case of `TestDropoutsNeitherAddAPulseNorHideOne`.
