# Listing a recording's rows or gaps counted as a use

- **Found by** a model tester who wrote none of the code (bug 389).
- **How it showed.** One survey in SQL gave every recording a fresh `last_used`.
- **Cause.** Every table function noted a use as it opened its version.
- **Fix.** Only those that read samples do.
- **Cost.** None.
- **Test.** `test_only_a_read_of_samples_in_sql_is_a_use`.
