# A piped append was refused a gap that a file is allowed

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** A long scan after a short one was refused, even from its finished spool.
- **Cause.** A pipe's own samples counted as 0.
- **Fix.** After such a refusal the request says how many the spool has so far, and is repeated while that grows.
- **Cost.** A new field, `least_samples`. It is sent only after a refusal, so earlier nodes still take pipes.
- **Tests.** `TestPipedScansKeepTheirOrder/with_the_gap_that_a_file_is_allowed`.
