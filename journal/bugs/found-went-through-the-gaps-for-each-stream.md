# `catalog found` went through a piece's gaps once for each stream

- **Found by.** A model, from reading.
- **How it showed.** By the code, an open ingest of 2^20 streams with 16,384 gaps in a batch took 2^34 steps for each batch, in the list and in adoption.
- **Cause.** It made each row's gaps disjoint, to count the samples outside them.
- **Fix.** It cuts the gaps at the batches' ends, and sweeps them once with `signal.Covered`.
- **Cost.** None.
- **Test.** `TestBatchTotalsDoNoWorkForEachStream`, and `TestBatchTotalsCountEachSampleOutsideGapsOnce` for the answer.
