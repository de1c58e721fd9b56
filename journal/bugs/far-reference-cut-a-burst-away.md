# A reference at infinite frequency cut a burst away

- **Found** by a model tester who wrote none of the code.
- **How it showed.** A dump of 2 s held all of a burst's sweep of 1.5 ms. With `--reference 1e9` the result had under half of the samples, and no burst. Nothing said so.
- **Cause.** The head and the tail stopped at 0. So a result could not begin before its recording, and the delay from the reference to the band counted as sweep.
- **Fix.** In definition 5 a negative head or tail moves the result's start (`Recipe.trims`), for `trim` and `pad`. `--from` counts on the moved axis, and a cut-out reads only the band's own sweep.
  The methods see nothing of it: `Recipe.Voltages` puts the move into each channel's shift, as it already did for a trimmed profile.
- **The same kind.** A reference below the band, a negative DM, `--band` with the whole band's reference, and a second dedispersion to another reference all lost samples. A gap that such a job widens grew by the whole delay too (`Recipe.Touched`).
- **Not changed.** `wrap` loses nothing, and keeps its start. A range of DMs shares one axis, so it keeps only the times that all of its DMs have, and is [refused if that costs much](far-reference-cut-a-range.md).
- **Tests.** `TestAReferenceOutsideTheBandKeepsABurstAtItsTime` and `test_far_reference.py` check a burst's time against the delay law, the latter in `.dada`, `.npy` and `.fil`. `TestMovedResultsAndTheirGapsMatchReference` chains such jobs.
