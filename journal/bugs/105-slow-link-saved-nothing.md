# An ingest over a slow link saved nothing, and failed

- **Found by.** A model tester that had written none of the code.
- **How it showed.** At 1.5 MB/s it sent 517 MiB, saved no batch, and gave up.
- **Cause.** A node gave each transfer 2 minutes in all, and 32 batches shared the link, so all were cut together.
- **Fix.** The limit is on silence, in both directions. The Go client starts with 64 MiB on its way, and doubles that while batches take
  under 10 s, so a slow link saves steadily.
- **Cost.** An ingest of over 128 MiB takes up to two more rounds of batches to reach its full width. Not timed.
- **Test.** `TestOnlySilenceEndsATransfer` in `internal/server/node`, and `TestTheWindowOpensOnlyForQuickBatches` in `client`. They test new
  code, so the failure before was seen with the tester's script.
