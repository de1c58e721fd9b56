# A stream of `set` commands held up a copy

- **Found by.** A model tester of the fix that gave each copy a lineage of its own.
- **How it showed.** Beside four threads of `set` on other signals, `undrop --into` of 64 MB took over 10 s, or failed.
- **Cause.** A copy logs its embargo in its own commit, which needed the log's end unchanged while its top page was written. If it lost, it copied its rows again.
- **Fix.** The rows and the top page are written once. Each try works out the embargo again, with a later time than the page's, so the log overrules the page.
  After three losses the copy leaves a key, and a new `set` waits for that to go, as a new epoch does for a commit.
- **Rejected.** Logging first would leave an entry for a lineage that another user might then begin.
- **Cost.** One more read in each `set`, which may wait up to 3 s for a copy.
- **Tests.** `TestACopyIsNotMadeAgainForASet`, `TestSetsGiveWayToACopyThatKeepsLosing`.
