# An archive kept a polyco of another frequency

- **Found by.** A model tester that had written none of the code.
- **How it showed.** After `pam -T`, a binary pulsar's arrival time was 50 µs out.
- **Cause.** The fold moved its times to the polyco's frequency, but the archive had the blocks unmoved beside epochs at the band's centre.
- **Fix.** `Timing.BlocksAt` moves each block by the delay that the fold used, to the centre of the band that is exported.
- **Cost.** None.
- **Test.** `TestAnArchivesPolycoHasPhaseZeroAtEachEpoch`.
