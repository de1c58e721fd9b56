# A part of a profile came back at another phase

- **Found by.** A model tester.
- **How it showed.** A profile was exported to `.npy` with `--start 8` of 32 bins, and ingested again. Its pulse moved from phase 0.5 to 0.25.
- **Cause.** The description gave the number of bins, but not that the array began in mid-turn. [The like fix for spectra](part-of-a-spectrum-passed-for-the-band.md) had left profiles out.
- **Fix.** The export notes it and marks the description, and ingest refuses the file. NumPy reads it as before.
- **Cost.** None. Files that are exported already have no mark.
- **Test.** `TestAProfileThatBeginsInMidTurnIsNotIngestedFromPhaseZero`.
