# A second DADA header was stored as samples

- **Found by.** A model tester that had written none of the code.
- **How it showed.** In files joined by `cat`, a header with no `HDR_SIZE` and another first line became 2,048 samples.
- **Cause.** Only the first header's opening, and that one key, were searched for.
- **Fix.** The search is for any stretch of text with a header's key in it. A header just beyond `FILE_SIZE` is split off like any other,
  where it was sometimes refused.
- **Cost.** A pipe is read 4 KiB ahead. A file whose length is just what `FILE_SIZE` says is still not searched.
- **Test.** `TestASecondDADAHeaderIsNeverTakenForSamples`, `TestJoinedDADAFilesMayBeALittleLongerThanTheySay`.
