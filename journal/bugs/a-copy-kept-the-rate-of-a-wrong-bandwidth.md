# A copy kept the rate that a wrong bandwidth had implied

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** `db.ingest(name, scan[:], bw_mhz=15.625)` kept 16 MHz as the rate. Jobs took the copy for oversampled, and a burst's peak was 75 and not 89,344.
- **Cause.** The rate was copied with the rest of the description, as if it had been stated.
- **Fix.** A rate that equals what the old bandwidth implies is derived again, as `amend` does.
- **Test.** `test_a_copy_with_another_bandwidth_keeps_only_a_rate_that_was_its_own`.
- **What a tester found in the fix.** The rate was derived from the new array's type and channels, so power that was stored `like` its voltages with any `bw_mhz` got twice their rate. It is now derived only for an array of the model's type and channels (`test_an_array_of_another_type_or_channels_keeps_its_models_rate`).
