# `accept-loss` zeroed rows whose spare was only out of reach

- **Found by.** A model tester who wrote none of the code (bug 169).
- **How it showed.** With an append, it made gaps of rows that a stopped node still had in the spare.
- **Cause.** It waited for a spare only if the latest version's own record had one, and only at the sites recorded at the seal.
- **Fix.** It goes by whether the holding that the piece names still exists, and asks every segment. It also takes rows from old stripes or another version, and waits for those.
- **Cost.** While a spare exists, `accept-loss` of a lost sealed piece needs every node up or removed.
- **Test.** `TestNoRowsOfAnAppendBecomeGapsWhileTheirSpareIsOutOfReach`.
- **What it missed.** Another model tester showed two more. A page of the other version that was merely out of reach was passed over, so the rows were zeroed: now only one that is lost for good is.
  And if both homes had been removed, nothing wrote the stand-in back, while `accept-loss` said that the version was whole. The group now gets new homes first, and `accept-loss` writes the piece itself, or else makes its new version. See `store/standins_test.go`.
