# A test took a move for a deletion

- **Found by.** `make guards`, whose control run of `TestNothingIsDeletedAfterARestoreWhileDisksOfTwoNodesAreOut` failed.
- **How it showed.** A file "has been deleted", in about one run of a hundred on crowded cores. At 9d41ca60 it did so once in 384.
- **Cause.** The test was wrong. With two disks failed, repair may move a group, and a node that it has left then hands its files over. In the two failures that were traced, `handOver` had deleted the copy, and the file was on three sound nodes under its own name.
- **Wrong guess.** That the janitor had called the links done before it had heard of both disks. The key for that was absent in all three failures that were looked at.
- **Fix.** A deleted copy is excused only if its file is on as many sound disks as before, under its own name, and its disk is no longer a home of its group. The test still fails without each of its guards.
- **What failed.** At first only the count was required. A model checker showed that new third copies padded that, so that a real deletion went unseen in seven runs of ten.
