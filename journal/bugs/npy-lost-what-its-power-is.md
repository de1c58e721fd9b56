# An exported `.npy` lost what its power is

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Four products that were exported and ingested again gave a `.sf` with the wrong `BE_DCC`. The spectrum of a filterbank with gaps failed in mid-ingest, and was left open.
- **Cause.** The file kept none of the header. Such a spectrum's gaps rest on stored weights, which no array has.
- **Fix.** The file keeps the few keys that say what its numbers are. That spectrum is refused before anything is stored, by Python too, and the error and the export's note point to a dump.
- **Rejected.** Storing it without its weights would give its inverse transform wrong ones. So the tester's script, which wants it stored, still fails on that half; that needs an independent check.
- **Tests.** `test_exported_power_keeps_what_its_numbers_mean` and the one after it.

**Cost.** Such a spectrum is copied by `dump` and `load`.
