# A stream of `set` commands holds up a copy (open)

**Found by** a model tester of the fix that gave each copy a lineage of its own.

**How it shows.** Beside four threads of `set` on other signals, `undrop --into` of 64 MB took over 10 s, or failed.

**Cause.** A copy logs its embargo in its own commit, which needs the log's end unchanged while its top page is written. If it loses, it copies its rows again.

**Not fixed, and no fix was built.** Logging first would leave an entry for a lineage that another user might then begin. The commit should be retried without the rows.

**Cost.** None.

**Test.** `TestACopyIsNotMadeAgainForASetOnAnotherSignal`, which is expected to fail.
