# An append gave up good files for its base's damaged ones

- **Found by.** A model tester who wrote none of the code (bug 167).
- **How it showed.** A version moved while an append was open, and then lost rows. When the append closed it took up the new files, and lost those rows too.
- **Cause.** Only a base that no holding linked was surveyed before a rebase.
- **Fix.** Every mover that extends a base surveys the holdings that the version does not already have. It reads back those that it did not write itself, and looks again just before the commit and in each new epoch. The janitor restores a lost piece from any other files of the name that have the same rows, so the base is mended and the append then follows.
- **Cost.** A late rebase reads its base's new files once. A move of several versions fails, to be tried again, if a node with the first one's new files goes meanwhile.
- **Tried or left.** A piece stands in only for one of the same shape, so a base that was split by stream is not mended from its append. The append then keeps its own files.
- **Test.** `TestAnAppendKeepsItsFilesUntilThoseOfItsBaseAreWhole`, `TestAnAppendLooksAtItsBaseAgainInANewEpoch`, `TestOldStripesStandInForNewOnesThatDieBeforeTheirProof`.
