# A job by an ephemeris could not be repeated with its key

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Once the recording had grown, the repeat "asked for something else". Once it was dropped, it was not found.
- **Cause.** The client makes a predictor for the input as it is by then, and that is part of the request.
- **Fix.** `/v1/tempo2` gives a repeat the predictor of the job that has its key.
- **Cost.** A field in that reply, and one more read of the catalog.
- **Test.** `test_a_key_gives_its_job_though_the_input_has_grown_or_gone`.
