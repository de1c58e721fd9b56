# Exported series could not be ingested

- **Found** by a model tester who wrote none of the code (bug 241).
- **How it showed.** `ingest` refused the `.npy` of a search's series.
- **Cause.** Only a search could make that kind.
- **Fix.** Series can be ingested, dumped and loaded.
- **Cost.** The file has no DMs, so such a copy can't be exported as `.dat`.
- **Tests.** `test_exported_series_can_be_ingested`.
