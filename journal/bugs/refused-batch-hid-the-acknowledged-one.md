# A refused batch hid the acknowledged one from `catalog found`

**Found by** a model tester that had written none of the code.

**How it showed.** A batch was sent again with other bytes, and refused. After a restore with loss the ingest came back with a gap there.

**Cause.** A batch was written before its key was looked for. `lost+found` then had two that differed, and took neither, since nothing showed which had been acknowledged.

**Fix.** A node tests the commit's conditions before it writes. A repeat of a saved batch so writes nothing either.

**Limit.** Two senders of different bytes for one batch, at the same moment, still leave both. Files alone can't decide that.

**What failed.** The test passed without the fix at first, since its small pages had listed each batch before it was sent again.

**Cost.** One more read of the catalog for each batch.

**Test.** `TestABatchThatWasRefusedDoesNotHideTheOneThatWasAcknowledged`.
