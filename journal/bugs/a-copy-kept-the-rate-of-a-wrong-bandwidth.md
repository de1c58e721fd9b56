# A copy kept the rate that a wrong bandwidth had implied

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** `db.ingest(name, scan[:], bw_mhz=15.625)` kept 16 MHz as the rate. Jobs took the copy for oversampled, and a burst's peak was 75 and not 89,344.
- **Cause.** The rate was copied with the rest of the description, as if it had been stated.
- **Fix.** A rate that equals what the old bandwidth implies is derived again, as `amend` does.
- **Test.** `test_a_copy_with_another_bandwidth_keeps_only_a_rate_that_was_its_own`.
