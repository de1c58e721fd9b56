# An open ingest with many gaps never converted

**Found by** a model tester that had written none of the code.

**How it showed.** "A catalog commit is over the limit", at every try. The acknowledged prefix could not be read, and no node could be removed.

**Cause.** All the batches beyond the first missing one went into the transaction that switches formats.

**Fix.** They are saved ahead of it, in as many transactions as they need, under the new owner's name. Nothing reads them until the switch. Those of a
conversion that was interrupted are deleted when the upgrade ends.

**Cost.** One more commit for such an ingest.

**Test.** `TestAnOldOpenIngestConvertsThoughItsBatchesFillSeveralTransactions`.
