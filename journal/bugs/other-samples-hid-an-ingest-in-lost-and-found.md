# A resumed ingest with other samples hid the one in lost+found

**Found by** a model, as a lead from reading. A test of whole stores showed it.

**How it showed.** After a restore with loss, an open ingest was resumed, and a batch that the catalog had forgotten was sent with other bytes.
`catalog found` then listed nothing, so the manual allowed deleting the batch that had been acknowledged first.

**Cause.** `hasBatches` compared how many samples each batch had.

**Fix.** It compares their checksums too. A plain batch in `lost+found` has none on record, so it is read, unless the other version lists that very file.

**Cost.** Each listing reads the batches that were sent again, of those that no page in `lost+found` lists yet.

**Test.** `TestAnIngestInLostAndFoundIsListedIfTheRestoredOneWasGivenOtherSamples`.
