# Changing --data-dir and back rolled the catalog back

Found by a model tester that had written none of the code.

**How it showed.** Nodes were given a data directory, and later started without it. They recovered from the logs left at the old place, and the collector deleted what had been stored since.

**Cause.** A node looked for logs only where its present options put them, so it neither cleared the old ones nor found the new.

**Fix.** It also reads and clears every place that it may have used: its own directory, its segments and their duplicates, and each disk in `disks.json`, which earlier releases already recorded.
It starts no member there, and [only reads](copy-deleted-the-originals-catalog.md) a disk that its options do not name. An old place may be away at the clearing, so `catalog/floor` in `--dir` keeps where the log then ended. A log that ends before that counts for no quorum, though a restore may use it.

**Cost.** A new small file, and a field in a node's answer to a greeting. If every data disk is put back from a snapshot, the cluster waits for a restore where it went back in silence.

**Tests.** `TestTheCatalogFollowsAChangeOfDataDirectoryAndBack`, `TestLogsThatTheNodesKnowToBeOldAreNotRecoveredFrom`.
