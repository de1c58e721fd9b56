# `queued_seconds` was 0 in the queue

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The view `queue` gave 0 for jobs that had waited for seconds. So did a job that was cancelled before it started, for good.
- **Cause.** Only a job's start set the figure. The three places that bring an unfinished job's `seconds` up to date left it alone.
- **Fix.** Those three share one function, which sets both.
- **Test.** `TestAJobThatHasNotStartedSaysHowLongItHasWaited`.
