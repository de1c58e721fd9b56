# Slices lost their DM, or joined a signal of another band

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A slice of `to_dask()` or `to_xarray()` was stored with no DM, and so was dedispersed twice. `other[:999]` was appended to a recording of another band. `db.fft(signal.weights)` transformed the samples.
- **Cause.** Python knew a dask array only if it was all of a signal, and took a band only from a whole one. Weights have their signal's name.
- **Fix.** A dask array whose every step only selects has its signal's DM. A stretch of time with every channel has its band, rate and header, for an append to compare. Weights are refused where a signal is wanted.
- **Cost.** dask's steps are known by their names, and a test holds them. A dask slice that thins or reverses its axes is taken for a stretch, so its append needs the true rate or band.
  What `compute` or `persist` gives is a new array, and needs `like`.
- **Tests.** `test_lazy_samples_keep_their_dm` and the two after it.
