# A restore took third copies, and a second one delayed reads

- **Found by.** A model tester, from reading two tests that had been eased.
- **How it showed.** Lost+found kept two copies of a file that had three. After the restore of a newer backup, its rows were unavailable until the janitor had linked them back.
- **Cause.** Adoption linked two copies and deleted the rest. A read asked only for the name that the manifest has.
- **Fix.** Adoption lists the other copies as further ones. After a restore with loss, a user's read that misses a name takes any link to that file on the same disk.
- **Left.** A third copy on a node that starts after the adoption is still deleted. Rows that had moved to other disks still wait for the janitor.
- **Test.** `TestLostAndFoundKeepsThirdCopies`, `TestANewerBackupsRowsAreReadBeforeTheyAreLinkedBack`, `TestASecondRestoreLosesNeitherHistory`.
- **Open.** `TestLostAndFoundKeepsTheThirdCopiesOfANodeThatStartsLate` is expected to fail. It keeps its promise if the node starts with the others.
