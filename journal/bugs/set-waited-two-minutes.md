# `set` waited two minutes for a cluster that was down

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Other calls gave up in 2 s.
- **Cause.** It had an ingest's patience, which it needs only while some node answers.
- **Fix.** With no answer it gives up as other calls do.
- **Cost.** None.
- **Test.** `TestSetSoonGivesUpOnAClusterThatIsDown` in `client`.
