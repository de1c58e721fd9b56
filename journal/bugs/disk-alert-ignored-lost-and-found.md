# The disk alert left out lost+found

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Disks that were 93 to 97% full gave `ChirpDBDiskNearlyFull` a ratio of 45 to 62%, and status showed "0 B" stored beside "is full".
- **Cause.** A segment's bytes came from its index, which leaves out `lost+found`.
- **Fix.** Each segment measures that directory when files arrive, and each minute. The metrics, `cluster status` and the SQL view `nodes` add it. Rebalancing does not, since it can't move those files.
- **Cost.** One `stat` for each file, in at most a twentieth of the time.
- **What failed.** At first a file that a listed version shares counted twice. The measure now leaves out those that the index has, for one query for each owner.
- **Test.** `TestLostAndFoundCountsAsStoredUntilItIsDeleted` and `TestAFileThatLostAndFoundSharesWithAVersionCountsOnce`.
