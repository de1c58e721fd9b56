# Sealing an append on a split base divided by zero

- **Found by.** A model tester who wrote none of the code (bug 170).
- **How it showed.** A drain killed the janitor, and each node that took over. `seal` panicked, and kept the name's sealing key.
- **Cause.** The pieces to seal were counted as the version's less the base's. A move by stream splits the base's, so that was negative.
- **Fix.** The pieces are counted from the manifest. The key is released by a deferred call.
- **Cost.** One more pass over the pages of the rows to seal.
- **Test.** `TestAnAppendIsSealedOnABaseThatHasBeenSplit`.
