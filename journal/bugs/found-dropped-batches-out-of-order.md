# `catalog found` left out batches that had come far out of order

**Found by** a model tester, from another's lead.

**How it showed.** Two senders had used the HTTP API, one from batch 0 and one from 600. After a restore with loss, 2 of their 14 batches came back, and the list called that whole.

**Cause.** The limit on gaps was applied to each prefix, and the first that broke it ended the ingest. A close applies it to the whole.

**Fix.** It keeps the longest prefix that a close would. Any batch beyond that counts in the list as lacking.

**Not chosen.** No limit. One wrong batch number could then need more room for gaps than the cluster has, and nothing would come back.

**Cost.** None.

**Test.** `TestBatchesThatCameFarOutOfOrderComeBack`.

**What that fix missed**, as another model tester showed. An ingest with only such far batches was not listed at all, nor was one whose other batches the catalog had.
Both are listed now, since `hasBatches` also looks for the batches that are left out. Bringing back one that has no others is refused.
The test is `TestBatchesThatAreTooFarToComeBackAreListedUnlessTheCatalogHasThem`.
