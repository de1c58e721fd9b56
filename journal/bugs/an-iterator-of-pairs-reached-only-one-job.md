# An iterator of pairs zapped only the first job of a set, and in days

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** With `zap_band=zip(...)`, the later jobs of `submit_all` succeeded with the carrier in. With `zap_time=zip(...)` of astropy's differences, 0.23 µs was zapped in place of 20 ms.
- **Cause.** Each job's request read the same iterator, and units were converted only inside lists and tuples.
- **Fix.** A set makes lists of its options once, and the conversion of units goes into iterators and arrays of objects.
- **Test.** `test_pairs_from_an_iterator_reach_every_job_in_their_own_units`.
