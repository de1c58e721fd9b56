# A refused export left a mix of old and new series

- **Found by.** A model tester who wrote none of the code (bug 328).
- **How it showed.** The disk filled while a search's series were exported over an earlier night's, and 8 of 18 files had been replaced.
- **Cause.** Each series was an export of its own.
- **Fix.** All are written and synced under hidden names, and each is closed, so thousands need no more descriptors than one. Then all the old files lose their names, and only then do the new ones get theirs. A failure puts the old ones back.
- **A kill** during the renames leaves some of the old series or some of the new, and never both. The directory is synced once, after the last, so that moment is short. The rest are in hidden files.
- **Left as it is.** `export --label` writes each result by itself, and names those that failed. Earlier series at other DMs stay, since they may have been exported on purpose.
- **Test.** `TestSeveralExportsReplaceAllTheEarlierOnesOrNone`, and the tester's script.
