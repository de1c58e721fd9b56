# A join could be taken for the base of an append

- **Found by.** A model tester who wrote none of the code, by reading.
- **How it showed.** It was not shown on a real cluster.
- **Cause.** `formerBase` matched by length, placement and checksum alone. It could also choose a base with fewer pieces, though readers count on moves never merging them.
- **Fix.** It passes over joins, and over a base with fewer pieces for the same rows.
- **Test.** `TestAnAppendTakesUpNoBaseThatWouldMergeItsPieces`. The join has no test.
