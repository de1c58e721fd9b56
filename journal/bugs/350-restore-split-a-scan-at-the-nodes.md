# A restore with loss split a pipe's scan: the nodes' side

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** After a restore, a scan's early batches were in lost+found, its later ones behind a hole in the open version, and the rest in the spool. No command joined them, and a purge was allowed.
- **Cause.** Nothing gave an open version the batches that the catalog had forgotten.
- **Fix.** It [takes them back](../taking-batches-back.md), which also gives the cost.
- **Test.** `TestAnOpenIngestTakesItsBatchesBackAfterARestore`.
