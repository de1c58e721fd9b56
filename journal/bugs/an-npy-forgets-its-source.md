# An exported `.npy` forgets its source

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** Ingested again, it had no `SOURCE`, `TELESCOPE`, `RA` or `DEC`.
- **Cause.** NumPy limits its header, so only the keys that say what the numbers are go there.
- **Fix.** Open, and not yet tried. The rest could follow the array, as the gaps do.
- **Cost.** None yet.
- **Test.** `TestAnExportedArrayKeepsItsHeader`, which is expected to fail.
