# Rot in an index's log hid files from repair

**Found by** a model tester's reading of the code, and then shown by a test.

**How it showed.** With one byte of `index-wal` changed, a segment counted 308 labelled files and listed 285. A move copies what is listed.

**Cause.** SQLite drops its log from the bad frame on. If it had been merged already, the earlier frames put old pages over new, each with a good checksum.

**Fix.** The index is verified as it opens, and made again if its list by group disagrees with its table.

**Cost.** Another pass over the index at each mount, in the background.

**Tests.** `TestAnIndexWhoseLogHasRottedListsEveryFileThatItCounts`. With 150 files and every 13th frame it showed nothing.
