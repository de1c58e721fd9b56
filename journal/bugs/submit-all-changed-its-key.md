# A job of many got a new key each time it waited for room

- **Found by.** A model tester that had written none of the code.
- **How it showed.** By reading: a try that was given up on could commit after the next had, and make two jobs.
- **Cause.** The key was drawn in each call of `Submit`.
- **Fix.** It is drawn once for the request, in Go and in Python.
- **Cost.** None.
- **Test.** `TestAJobKeepsItsKeyWhileItWaitsForRoom` in `internal/api`, and `test_a_job_keeps_its_key_while_it_waits_for_room`.
