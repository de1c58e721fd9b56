# An appended array of a whole scan lost its start

- **Found by.** A model tester.
- **How it showed.** `db.ingest(name, scan[...], append=True)` put the scan straight after the signal's end, though it began 150 ms later. A fold showed two pulses. So too for dask and xarray.
- **Cause.** Python left the start out on purpose, though the manual makes such an array its own `like`.
- **Fix.** All of a signal brings its start if the signal that it joins has one too. Slices have none, and are stored in turn as before.
- **Cost.** A program that joined whole fetched scans which overlap, or lie far apart, is now refused. It must give `start=`, or append `x.copy()`.
- **Test.** `test_all_of_a_fetched_scan_is_appended_at_its_own_time`.

## Signals with no start

- **Found by.** A model tester, reading the fix above.
- **How it showed.** Whole results of undated arrays could no longer be joined. A `Signal` with a start was refused by a signal with none, though its array was taken.
- **Cause.** Only the exact epoch counted as no start, and trimming moves a result's start by microseconds. A `Signal` took another path, which always gave its start.
- **Fix.** A start before 1971 counts as none. A `Signal` leaves its start out if only one of the two is dated.
- **Left alone.** Between two undated signals, a `Signal` still brings its offset from the epoch, as in the last release. Dropping it would close the true gap between two parts of one array, without a word.
- **Tests.** `test_whole_results_of_undated_arrays_are_appended_in_turn`, `test_a_signal_follows_the_end_of_another_if_only_one_is_dated`.
- **What that broke.** A third tester's undated array at 1 Hz reached 1971, so a late part counted as dated and its gap was closed. The limit now moves on by the length of the signal that is joined.
  See `test_a_late_part_of_a_slow_undated_signal_keeps_its_gap`.
