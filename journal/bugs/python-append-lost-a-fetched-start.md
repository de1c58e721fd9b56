# An appended array of a whole scan lost its start

- **Found by.** A model tester.
- **How it showed.** `db.ingest(name, scan[...], append=True)` put the scan straight after the signal's end, though it began 150 ms later. A fold showed two pulses. So too for dask and xarray.
- **Cause.** Python left the start out on purpose, though the manual makes such an array its own `like`.
- **Fix.** All of a signal brings its start if the signal that it joins has one too. Slices have none, and are stored in turn as before.
- **Cost.** A program that joined whole fetched scans which overlap, or lie far apart, is now refused. It must give `start=`, or append `x.copy()`.
- **Test.** `test_all_of_a_fetched_scan_is_appended_at_its_own_time`.
