# After a restore, the removal of nodes that had been retired waited with a false reason

**Found by** a model tester. Release 73ec1df does not show it.

**How it showed.** Two nodes were removed in turn after a backup, and a restore with loss listed both again. `cluster remove` then waited for ever, saying that rows lacked copies. Purged files stayed on the disks meanwhile.

**Cause.** The catalog takes them for [two nodes that went out together](remove-retired-both-holders-of-lost-and-found.md), which may have the only copies of something in `lost+found`. Every wait had the same words.

**Fixed.** The reason. The wait now names the nodes, `lost+found` and `--accept-loss`, and the manual has the step. Giving up a node that was properly retired loses nothing.

**Left.** All but one of them still need `--accept-loss`. The restore could put their segments on record as spared, when the cluster's directory has them as removed. That was not built: an earlier restore may have
put them back in use without the directory knowing, and a mistake would retire the last copies with no word from the operator.

**Test.** `TestTwoNodesThatWereRemovedSinceTheBackupAreRemovedAgain` checks the reason and the way out, and ends as an expected failure.
