# `undrop --into` left out acknowledged batches

- **Found by.** A model tester that had written none of the code.
- **How it showed.** The copy of an interrupted ingest had a third of its acknowledged samples, and the rest expired with the trash.
- **Cause.** It took only the unbroken prefix.
- **Fix.** It takes every saved batch, with gaps for the missing ones, as `close` does.
- **Cost.** None.
- **Test.** `closingAtThePrefix` in `client` compares the copy with the closed original.
