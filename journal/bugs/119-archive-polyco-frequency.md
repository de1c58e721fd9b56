# An archive kept a polyco of another frequency

- **Found by.** A model tester that had written none of the code.
- **How it showed.** After `pam -T`, a binary pulsar's arrival time was 50 µs out.
- **Cause.** The fold moved its times to the polyco's frequency, but the archive had the blocks unmoved beside epochs at the band's centre.
- **Fix.** `Timing.BlocksAt` moves each block by the delay that the fold used, to the centre of the band that is exported.
- **Cost.** None.
- **Test.** `TestAnArchivesPolycoHasPhaseZeroAtEachEpoch`.

## Again, for a part of the band

- **Found by.** A model tester, with `--reference channel` and `export --band`: 45 µs after `pam -T`. The models that fixed it found two more with predictors: the same
  45 µs for a part of an aligned band, and 163 µs for a `FREQ_RANGE` that is not centred on the band.
- **Cause.** Unaligned epochs stay at the whole band's centre, but the polyco moved to the part's. And PSRCHIVE takes a predictor at the middle of its `FREQ_RANGE`.
- **Fix.** `BlocksAt` uses the epochs' own frequency. `Block.CentredOn` expands a predictor again about that frequency, with the same phases everywhere.
- **What failed.** Scaling the range so that the archive's centre gave the right phase. It did nothing, since PSRCHIVE never asks for the archive's centre.
- **Tests.** `TestAPartOfAnUnalignedBandHasPhaseZeroAtEachEpoch`, `TestAnArchivesPredictorIsCentredOnTheFrequencyOfItsEpochs`, `TestACentredPredictorGivesTheSamePhases`.
