# Status and rebalances counted twice what lost+found shares with a version

- **Found by.** A model tester.
- **How it showed.** After a restore with loss, 18.9 MB counted as 35.7.
- **Cause.** A segment added up its names, and not its files. A rebalance allowed only for the links of spares.
- **Fix.** The index knows each file's names, and counts it once. That also mends the disk's capacity, which is that sum and the free space. A rebalance treats lost+found's links as it does a spare's.
- **Cost.** A rebalance leaves shared files where they are, until a purge.
- **Left.** The margins in status are of groups, and so count a shared file in each that has it.
- **Test.** `TestAFileThatLostAndFoundSharesWithAVersionCountsOnce`, `TestARebalanceCountsOnceWhatLostAndFoundShares`, `TestLinksCountOnce`.
