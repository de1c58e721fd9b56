# An untried seal hid an unfinished one, and an upgrade invented one

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** One plain ingest cleared the alert for a seal that had failed. After an upgrade, status called untried seals unfinished.
- **Cause.** A mark's time had become zero until the first try. Status still took the least, and the marks of 7ae9a93a all had a time.
- **Fix.** Status passes over the zeros, and the migration `whole-stripes` clears the old times.
- **Test.** `TestAnUntriedSealNeitherHidesAnUnfinishedOneNorBecomesOneByAnUpgrade`.
