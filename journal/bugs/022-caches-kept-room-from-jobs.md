# A job was refused for room that caches held

**Found by** a model tester that had written none of the code.

**How it showed.** With two disks full but for their caches, a job with a result of 1.2 MiB was refused at once, or failed after 47 s.

**Cause.** Only ingests and loads of recordings emptied the caches.

**Fix.** A submission that lacks room goes through the same `MakeRoom` as an ingest, and so does the load of a result. A driver that meets
full disks empties the caches before it tries again.

**What the first fix missed.** The script passed twice, and then failed in 4 of 6 runs side by side. There were two more causes.

- Of the nodes on one machine, only the first one's free disk counted. The roomiest now does.
- In a fifth of runs the job still failed after 45 s. My guess was a reserve that was too large. In fact the freed disks were full again, of ten copies of the job's
  own piece from quick retries, made while the nodes' notices of room came in. The driver now waits two ticks after caches are emptied. 24 of 24 runs then passed.

**Cost.** A job that can never fit also empties the caches, which stay empty for ten minutes.

**Tests.** `TestAFullNodeDoesNotHideTheRoomOfAnotherOnItsMachine`, `TestAJobThatMeetsFullDisksGetsTheRoomOfTheCaches` and `TestAJobIsRefusedForRoomOnlyOnceTheCachesAreEmpty`.
