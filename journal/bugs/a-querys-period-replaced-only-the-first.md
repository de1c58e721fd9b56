# A query's `period` replaced only the first of several

- **Found by.** A model tester who wrote none of the code (bug 277).
- **How it showed.** The others in `WITH` were folded too.
- **Cause.** Only the first pulsar's field was cleared.
- **Fix.** A column clears that option for every pulsar.
- **Cost.** None.
- **Test.** `TestAnOptionForgetsItsOtherPulsarsValues`.
