# A loaded DataArray lost its DM

- **Found by.** A model tester, as a lead.
- **How it showed.** `db.ingest(name, clean.to_xarray().load())` stored the samples as never dedispersed, so a job would remove the DM twice.
- **Cause.** The signal was found through the graph of dask, which `load` replaces by a plain array.
- **Fix.** The DM is taken from the `attrs`, which outlast that. Like any new array, it still needs `like` for its band, gaps and weights.
- **Cost.** None.
- **Test.** `test_lazy_samples_keep_their_dm`.
