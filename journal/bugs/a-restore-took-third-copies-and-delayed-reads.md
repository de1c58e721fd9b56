# A restore took third copies, and a second one delayed reads

- **Found by.** A model tester, from reading two tests that had been eased.
- **How it showed.** Lost+found kept two copies of a file that had three. After the restore of a newer backup, its rows were unavailable until the janitor had linked them back.
- **Cause.** Adoption linked two copies and deleted the rest. A read asked only for the name that the manifest has.
- **Fix.** Adoption lists the other copies as further ones. After a restore with loss, a user's read that misses a name takes any link to that file on the same disk.
- **Left.** Rows that had moved to other disks still wait for the janitor.
- **Test.** `TestLostAndFoundKeepsThirdCopies`, `TestANewerBackupsRowsAreReadBeforeTheyAreLinkedBack`, `TestASecondRestoreLosesNeitherHistory`.

## A node that started late

- **Cause.** Lost+found already had two copies of its files, so they were deleted.
- **Fix.** A file with a copy on one more node is adopted again, with links to all its copies.
- **Cost.** Such a file is in two holdings, so a rebuild may copy it twice. Nothing shows whether the late copy was a third, or a second that adoption has replaced, so both are kept while there is room.
- **Wrong at first.** The further home of a file's group was counted as having it, though it may be there only for pages. The test then failed 4 times in 50, and since then never in as many.
- **Not chosen.** Keeping the unclaimed link, which nothing would repair or drain.
- **Test.** `TestLostAndFoundKeepsTheThirdCopiesOfANodeThatStartsLate`.
