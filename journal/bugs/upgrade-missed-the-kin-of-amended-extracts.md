# The upgrade missed what was made of amended extracts

- **Found by** a model tester who wrote none of the code.
- **How it showed.** After the upgrade, `recording_time` was still 5 s off in an amended join of extracts, an extract of an amended extract, and 0.5.0's dump of one.
- **Cause.** The migration `amended-extracts` took only amendments of one extract, but the old start had been copied further.
- **Fix.** It works out each start afresh from the versions behind it: a join's members, an extract's input, or a dump's original. A load does the same for a dump of this cluster.
- **Still open.** The stored data does not say how far the start was moved once one of those versions is gone, or in another cluster.
- **Tests.** `TestAnUpgradePlacesWhatWasMadeOfAnAmendedExtract`, and `TestAnOldDumpOfAnAmendedExtractIsPlacedWithoutItsOriginal`, which is expected to fail.
