# `undrop --into` took an earlier, shorter copy for a repeat

**Found by** a model tester that had written none of the code.

**How it showed.** An interrupted ingest was copied from the trash, resumed and dropped again. A second copy under the same name reported success, and had 2 of the 7 saved batches.

**Cause.** An open ingest has no checksum, so any copy of it counted as the request's own. `catalog found --into` shared that.

**Fix.** The copy must also have the same length, and miss as many samples.

**Cost.** None.

**Test.** `TestAnEarlierCopyOfAnOpenIngestIsNotTakenForARepeat`.
