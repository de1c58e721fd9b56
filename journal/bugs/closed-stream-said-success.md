# A source of unknown length passed for stored after an early close

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Go's `Ingest` returned no error, with 16 of 40 MiB stored.
- **Cause.** It compared what was stored, and never looked beyond.
- **Fix.** It reads on from the end, and gives `ErrExists` if there is more.
- **Cost.** One more call of the source's `Read`.
- **Test.** `TestNothingIsLostOrStranded/a_stream_that_was_closed_early` in `client`.
