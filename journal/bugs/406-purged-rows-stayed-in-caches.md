# Purged rows stayed in caches

- **Found by** a model tester who wrote none of the code (bug 406). A purged private recording's samples were on three nodes' disks for an hour.
- **Cause.** Only time or a want of room evicted a piece.
- **Fix.** The notice that has nodes delete files also evicts the pieces of those owners. Digests stay until they expire: they are in memory, and only a task that may read the rows can name one.
- **Cost.** Dropping one result of a job also evicts its other results.
- **Tests.** `TestPurgedRowsLeaveTheCaches`.
