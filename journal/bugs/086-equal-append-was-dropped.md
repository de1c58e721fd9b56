# An append of the same samples as the last returned, and stored nothing

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Of three blocks of zeros appended in a loop, two were missing, with one warning.
- **Cause.** An array is known by its content and its start. With no start, a repeat and new equal samples look alike, and Python guessed.
- **Fix.** Python, and Go's `FromBytes`, raise `Exists` with the exact start that adds the samples. Files are known by their times of
  change, so the command needs no such refusal.
- **Cost.** A repeat of an append that had succeeded, with no start, is an error.
- **Test.** `test_an_append_of_equal_samples_says_how_to_store_them`, and `equal_samples_need_a_start` in `client`. Two tests that expected
  the warning expect the error, which has passed [an independent check](../changed-tests.md).
