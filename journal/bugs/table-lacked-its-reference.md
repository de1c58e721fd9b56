# An exported table lacked its reference frequency

- **Found** by a model tester who wrote none of the code (bug 229).
- **How it showed.** After a search with `--band`, cut-outs by the table's times held only noise.
- **Cause.** Only SQL gave the frequency at which pulses are timed.
- **Fix.** The `.csv`, the HTTP reply and Python's frame have `reference`.
- **Cost.** One more column, at the end. A cut-out must still be given it.
- **Tests.** `test_a_table_says_at_which_frequency_it_times_its_pulses`.
