# The test of twins failed whenever it needed a second job

Found by repeating the tests of `job/service` on a loaded machine: "the job made version 2".

**Cause.** The test's own. `TestTwinsCommitOnTwoNodes` runs another job if one node has relieved the other, and its check requires each job to make the only version of the result.

**Fix.** Each job has a new cluster. No check or limit has changed. It has had [an independent check](../changed-tests.md).
