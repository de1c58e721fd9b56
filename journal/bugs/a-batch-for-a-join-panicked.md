# A batch for a join panicked

- **Found by.** A model tester who wrote none of the code (bug 261).
- **How it showed.** Its handler divided by zero.
- **Cause.** A join's record has an empty ingest, with batches of no samples.
- **Fix.** Such a batch is refused.
- **Cost.** None.
- **Test.** `TestABatchForAJoinIsRefused`.
