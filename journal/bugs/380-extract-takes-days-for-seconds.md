# Python's `extract` took a difference of times in days

- **Found by** a model tester who wrote none of the code (bug 380).
- **How it showed.** An extract began at 0.0000006 s where 0.05 s was meant. A `Quantity` or `timedelta` was refused.
- **Cause.** `from_` skipped the conversion that a job's options go through.
- **Fix.** It goes through that too. `dump_all(near=...)` had the same gap for a `SkyCoord`.
- **Cost.** None.
- **Test.** `test_an_extract_takes_a_start_as_a_job_does`.
