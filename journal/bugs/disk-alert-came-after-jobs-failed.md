# Jobs failed for room before the disks' alert

**Found by** a model tester that had written none of the code.

**How it showed.** On disks of under about 170 GB that also held the catalog, jobs were refused at 76 to 84% full. The alert begins at 85%.

**Cause.** A segment's free bytes included the room that it leaves to the catalog.

**Fix.** They leave that out, in the metrics, status and SQL, and for placement and admission.

**Cost.** A rebalance gives such disks up to 16 GiB less.

**Test.** `TestTheCatalogsRoomDoesNotCountAsFree`.
