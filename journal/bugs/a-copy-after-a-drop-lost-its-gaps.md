# A copy made after a drop lost its gaps

- **Found by.** A model tester who wrote none of the code (bug 253).
- **How it showed.** An array fetched whole was stored with its lost samples as valid zeros, and only a warning.
- **Cause.** Gaps and weights are fetched when the array is stored.
- **Fix.** That raises `NotFound`, and says how to store the samples without them. A signal known to have none is copied as before.
- **Cost.** A program that relied on the warning now fails.
- **Test.** `test_a_copy_of_a_dropped_signal_is_refused_if_it_would_lose_gaps`.
