# A version dropped since the backup stopped all sorting

**Found by** a model that read the manual, and shown by a model tester that had written none of the code. Nodes stayed unsearched for ever, and the job's other results went to `lost+found` when dropped.

**Cause.** The sorter must read all of an owner's manifests to know which files are needed, and one of them no longer existed.

**Fix.** If a page has no copy left to wait for, the files that no other page lists are kept in both places, by a hard link. That is right whether or not the page listed them.

**Cost.** Such files hold their space until `lost+found` is deleted.

**Test.** `TestAVersionDroppedSinceTheBackupDoesNotStopSorting`.
