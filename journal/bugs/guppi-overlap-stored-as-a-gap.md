# The overlap before a lost GUPPI block was stored as a gap

- **Found by.** A model that had written none of the code, as a lead from reading it.
- **How it showed.** With `OVERLAP 16` and the third block lost, the last 16 samples of the second were stored as zeros, with no note. They were counted among the gaps,
  so no sum was biased, but the file held them, and they were kept if it ended after that block.
- **Cause.** A lost block was a gap from its first sample, on purpose: DSPSR takes shared samples from the later block. ChirpDB takes them from the earlier.
- **Fix.** Only samples that no block holds are a gap.
- **Cost.** Such a file now reads differently. An ingest of it that an earlier release began does not resume, and its lost rows can't be restored in place:
  both are refused as differing. Ingest it anew, which also brings back the samples.
- **Test.** `TestTheOverlapBeforeALostGUPPIBlockIsKept`. `TestGUPPISeriesWithLostRepeatedAndCutOffBlocks` expected the wider gap, and now expects exactly the samples that no block holds.
