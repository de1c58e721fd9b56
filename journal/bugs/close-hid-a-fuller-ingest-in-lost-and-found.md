# Closing a restored ingest hid the fuller one in lost+found

**Found by** a model tester that had written none of the code.

**How it showed.** After a restore with loss, `close` on an open ingest of 88 MiB took its 152 MiB in `lost+found` off the list. Deleting `lost+found` would have lost them.

**Cause.** The list left out an open ingest if the catalog's version had as many rows, and gaps are rows. The same hid it if the listed one had been resumed with other batches. And any whole closed version in `lost+found` stood for all others of its ingest, though after a second restore it may be the one with gaps.

**Fix.** A version stands for an open ingest only if it has the samples of each of its batches. Closed versions with different checksums are listed apart.

**Cost.** The list walks both manifests of such an ingest. One ingest may be listed more than once.

**Test.** `TestAFullerIngestInLostAndFoundIsListedWhateverBecomesOfTheRestoredOne`.
