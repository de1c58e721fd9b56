# A submission failed as another node died

- **Found by.** A model tester who wrote none of the code. It hit about 1% of the submissions around a kill.
- **Cause.** A node that was granted to the job had gone by the time that the plan was fitted to it. A driver then prices the job again, but a submission passed the error on.
- **Fix.** A submission prices it again too.
- **Test.** `TestASubmissionIsPricedAgainIfItsNodesHaveChanged`.
