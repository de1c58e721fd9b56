# A label that was cancelled while its submitter waited for room went on

Found by a model tester that had written none of the code.

**How it showed.** `jobs --label L --cancel` succeeded, and the submitter then submitted its other 36 jobs.

**Cause.** A cancel marks the label's newest job, and the submitter looks for that mark. But it stopped watching each job that had ended, so while it waited it soon watched none.

**Fix.** It keeps watching its last job. SQL shares the Go code, and Python has the same change. A submitter that has not yet got one job in has no label to cancel.

**What the first fix missed.** The script later failed once on a busy machine. The submitter looked only after its next submission, and that job had ended before it could be cancelled. It also looks after each wait.

**Cost.** At most one more question for each job submitted, and one for each wait.

**Test.** `TestASetThatWaitsForRoomIsCancelledThoughAllItsJobsHaveEnded` and `TestASetThatIsCancelledAsItWaitsForRoomSubmitsNoMore` in `api`, and their like in `python/tests/test_daily.py`.
