# A copy from lost+found went to an earlier owner

- **Found by.** A model tester. The fix of bug 289 caused it, and no release had it.
- **How it showed.** Ann was given a recording before the backup. She then gave it to Bob, who moved it. Lost+found listed it as Bob's, and its copy was Ann's.
- **Cause.** A gift outranked any page of a version that was made before it. But a move writes a new page, and keeps the version's date.
- **Fix.** A top page says when it was written. For an older page, a gift counts if it came after the restore, or was made by the page's owner.
- **Cost.** About 40 bytes in each top page.
- **Test.** `TestAGiftInTheBackupDoesNotOutrankALaterOwnersPage`.
