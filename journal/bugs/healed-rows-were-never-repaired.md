# Healed rows were in no group, and so were never repaired

- **Found by.** A model tester who wrote none of the code (bug 180).
- **How it showed.** After the original had healed an appended recording, a lost node left those rows with one copy for good.
- **Cause.** Files are labelled from their holding's top page. That of a purged version is listed by nothing, so nothing had restored it.
- **Fix.** If that page can't be read, what it lists is gathered from the manifest of an append, and checked against the holding's totals.
- **Test.** `TestHealedRowsAreRepairedThoughTheTopPageOfTheirPurgedVersionIsLost`.
