# A job was refused for room that caches held

**Found by** a model tester that had written none of the code.

**How it showed.** With two disks full but for their caches, a job with a result of 1.2 MiB was refused at once, or failed after 47 s.

**Cause.** Only ingests and loads of recordings emptied the caches.

**Fix.** A submission that lacks room goes through the same `MakeRoom` as an ingest, and so does the load of a result. A driver that meets
full disks empties the caches before it tries again.

**Cost.** A job that can never fit also empties the caches, which stay empty for ten minutes.

**Tests.** `TestAJobThatMeetsFullDisksGetsTheRoomOfTheCaches` and `TestAJobIsRefusedForRoomOnlyOnceTheCachesAreEmpty`.
