# The floor could pass the synced log

- **Found by.** A model tester who wrote none of the code, by reading. It was not shown on real processes.
- **How it showed.** In a test, a log that lost its last entry counted as outdated. Two of three such would stop a recovery.
- **Cause.** The floor was the end of the running log, which need not be synced.
- **Fix.** It is the snapshot with which that log starts. That is on disk, and later than the end of any earlier log of the node.
- **Cost.** An old copy of the running log itself is not told from it, as it never was for entries after the first few.
- **Other options and wrong guesses.** Syncing after the read would also do, for more syncs at each start.
- **Tests.** `TestALogThatLosesUnsyncedEntriesIsNotOutdated`.
