# A part of a spectrum was ingested as the whole band

- **Found by.** A model tester.
- **How it showed.** After an export to `.npy` with `--start` or `--samples`, and an ingest, a bin at 1401.4 MHz was at 1406.4.
- **Cause.** The file's description had the whole spectrum's band and rate, and no description can place a run of bins.
- **Fix.** The file is marked, the export notes it, and ingest refuses it. Files that earlier releases exported have no mark.
- **Test.** `TestAPartOfASpectrumIsNotIngestedAsTheWholeBand`.
