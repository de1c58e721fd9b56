# A cut-down GUPPI file of two blocks had false gaps

- **Found by.** A model tester that had written none of the code.
- **How it showed.** It was stored with 60% of gaps, where a file of three blocks is refused.
- **Cause.** The doubt between cutting and loss needed two steps, each a multiple of the least. It was not raised for a 2-bit file that had been cut to fewer channels too.
- **Fix.** It is raised whenever the steps' greatest common divisor is above the rise that `PKTSIZE` implies.
- **Cost.** Two blocks with lost ones between them need `--header PIPERBLK=N`. `TestGUPPISeriesWithLostRepeatedAndCutOffBlocks` had such files, which can't be told from cut ones. For those it expects the refusal, and then checks the same samples with the option. That change has had [an independent check](../changed-tests.md).
- **Test.** `TestGUPPIWhoseStepsShareAGreaterRiseIsNotGuessed`.
