# A backup of 0.2.0 does not outlast the removal of two nodes (open)

- **Found by.** A model tester that had written none of the code.
- **How it shows.** Within a week of the upgrade, two nodes are removed in turn. The backup from before the upgrade then lists recordings with unavailable rows. They are whole in `lost+found`, and `catalog found` brings them back.
- **Cause.** A file's old name is in no group, so drains and rebuilds copy only its new one. The conversion that follows the restore looks only for the old name, at the old sites.
- **What was tried.** No fix was written. Copying old names too is not enough, since the old catalog can't say where they went. The conversion would have to search every node's `lost+found` and link from it, which was too large a change for the time left.
- **Tests.** `TestAnOldBackupOutlastsTheRemovalOfBothHolders` is expected to fail, and checks that the version can be brought back. `TestAnOldBackupOutlastsOneRemoval` passes.
