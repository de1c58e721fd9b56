# `accept-loss` zeroed rows whose spare was only out of reach

- **Found by.** A model tester who wrote none of the code (bug 169).
- **How it showed.** With an append, it made gaps of rows that a stopped node still had in the spare.
- **Cause.** It waited for a spare only if the latest version's own record had one, and only at the sites recorded at the seal.
- **Fix.** It goes by whether the holding that the piece names still exists, and asks every segment. It also takes rows from old stripes or another version, and waits for those.
- **Cost.** While a spare exists, `accept-loss` of a lost sealed piece needs every node up or removed.
- **Test.** `TestNoRowsOfAnAppendBecomeGapsWhileTheirSpareIsOutOfReach`.
