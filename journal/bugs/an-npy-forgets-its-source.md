# An exported `.npy` forgot its source

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** Ingested again, it had no `SOURCE`, `TELESCOPE`, `RA` or `DEC`.
- **Cause.** NumPy limits its header, so only the keys that say what the numbers are went there.
- **Fix.** All keys go there, shortest first, up to 7 kB. Those four and the earlier ones go in any case, and a note counts any that are left out.
- **Path not taken.** Keys after the array, as the gaps are, would come too late for a pipe.
- **Cost.** None.
- **Test.** `TestAnExportedArrayKeepsItsHeader`, which had been expected to fail.
