# A backup of 0.2.0 did not outlast the removal of two nodes

- **Found by.** A model tester that had written none of the code. A model that read the code saw that the manifest could go the same way, and a test showed it.
- **How it showed.** Within a week of the upgrade, two nodes were removed in turn. The backup from before the upgrade then listed recordings with unavailable rows, which were whole in `lost+found`.
  If the two had held a version's manifest, it could never be converted, and so no further node could be removed.
- **Cause.** A file's old name is in no group, so drains and rebuilds copy only its new one. The conversion that follows the restore looked only for the old name, at the old sites.
- **Fix.** A link's name includes the name that its file was written under. The conversion marks such a version as hurt, and the janitor, in mending it, asks every node for links to the missing files in `lost+found`, and copies from those.
  That also mends versions that were converted without their rows before this fix. A conversion that can't read its manifest takes the list from a manifest in `lost+found` with the same name and checksum.
- **Cost.** A new call between nodes. After a restore with loss, each try at a version with lost rows has every node list its `lost+found`, and each try at an unreadable old manifest asks every node for its top pages. The rows are unavailable until they have been copied.
- **Limits.** Rows that a `redistribute` has written anew since the upgrade have other names, and come back by `catalog found`. An old manifest that is lost in both copies, with none in `lost+found`, leaves nothing to say which files are the version's. It must be purged, as the error says.
- **Not chosen.** Copying old names too is not enough, since the old catalog can't say where they went.
- **Test.** `TestAnOldBackupOutlastsRemovals`.
