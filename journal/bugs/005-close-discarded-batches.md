# Plain `close` discarded acknowledged batches

**Found by** a model tester that had written none of the code.

**How it showed.** An ingest of 192 MiB was killed part way, and closed. Of 142 MiB that had been acknowledged, 104 were deleted, with no
way back. Python said nothing at all.

**Cause.** `close` ended at the first missing batch. Clients send several runs of batches at once, so a hole near the start is the normal case.

**Fix.** Every client's plain close keeps all saved batches, and makes gaps of the missing ones. Discarding takes `--discard`, `CLOSE DISCARD`,
`discard=True` or `CloseIngestAndDiscard`.

Changing the clients was not enough: an installed older client sends `"prefix": true` for a plain close. So the node refuses a prefix that
would discard anything, unless the request also says `"discard": true`.

**Cost.** Missing batches are stored as zeros. An HTTP program that meant to discard must add the field.

**Tests.** `test_closing_keeps_the_batches_beyond_a_missing_one` (Python, the command and SQL), `closingAtThePrefix` in `client`, and the refusal
in `store/groups_test.go`. The fault harness still closes at the prefix, by the new call, since its checker knows only prefixes.
