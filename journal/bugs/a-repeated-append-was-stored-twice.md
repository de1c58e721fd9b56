# A repeated append was stored twice

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** Running a loop of `ingest --append` over `.npy` files again added every file but the last a second time. Two testers found it.
- **Cause.** A source was compared only with the latest version's, and samples with no start never overlap.
- **Fix.** The catalog indexes such a file's fingerprint for as long as its version has a record. A repeat gets that version.
- **Wrong guesses, and paths not taken.** Reading every earlier version's record would make a long chain of appends quadratic. Arrays are left alone, since equal samples may really recur.
- **Cost.** One key for each such file. An earlier release's versions are not indexed, so their records are read instead.
- **Test.** `TestAFileWithNoStartIsAppendedOnlyOnce`.
- **What a tester found in the fix.** It missed files appended before the upgrade, and took a version that had been dropped and brought back for a part of the latest. Both are mended. An older command does not say that its source is a file, so is not protected.
