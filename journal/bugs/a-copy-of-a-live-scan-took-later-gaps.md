# A copy of a scan in progress took the scan's later gaps

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** Once the scan had another gap, every `db.ingest` of an array that was fetched before failed, and left an open version.
- **Cause.** `Signal.gaps` asked for all the version's gaps, which go on growing while it is open.
- **Fix.** Those of an open version are cut to the length that the `Signal` has.
- **Test.** `test_a_scan_in_progress_has_only_the_gaps_that_it_had_when_it_was_opened`.
