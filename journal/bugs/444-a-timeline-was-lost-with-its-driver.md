# A job's timeline was lost if its driver died just after the commit

- **Found by.** A model tester who wrote none of the code.
- **Cause.** One of over 8 KiB was committed after its job, so as not to delay that.
- **Fix.** It is packed and committed while the results are checked and their manifests written, and the job's commit waits for it.
- **Cost.** A commit waits for the timeline's if that is the slower. The packing is no longer on its path. A job that then fails keeps its timeline.
- **Test.** `TestALongTimelineIsKeptBeforeItsJobEnds`.
