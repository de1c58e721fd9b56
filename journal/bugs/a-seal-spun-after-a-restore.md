# A seal spun after a restore and an added node

- **Found by.** A model tester who wrote none of the code (bug 188).
- **How it showed.** 4 MB took 67 s and a whole core.
- **Cause.** New segments are then numbered from about 32 million. The table drew numbers until it hit a segment, and the dealer made arrays of that length.
- **Fix.** Both go by a segment's place among all that the cluster has had.
- **Test.** `TestStripesAreDrawnAlikeHoweverHighTheSegmentsAreNumbered`.
