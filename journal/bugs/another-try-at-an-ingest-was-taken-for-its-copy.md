# Another try at an ingest was taken for its copy

**Found by** a model tester, on real processes.

**How it showed.** After a restore with loss an ingest was resumed with other bytes, dropped, and copied to y by `undrop --into`.
`catalog found ID --into y` then said "brought back", and copied nothing.

**Cause.** An open ingest has no checksum, so `wasCopiedAs` knew a repeat of the request by the counts of samples alone.

**Fix.** It also compares the sums of the pieces, leaving out those that the copy has for missing batches. `undrop --into` shares the fix.

**Cost.** A repeat reads the copy's manifest.

**Test.** `TestACopyOfAnotherTryAtAnIngestIsNotTakenForARepeat`.
