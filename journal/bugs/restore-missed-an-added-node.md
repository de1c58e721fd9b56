# A restore missed a node that was added since the backup

**Found by** a model that read the manual, and shown by a model tester that had written none of the code: with every `catalog/` lost, the restore did not wait for the node, `catalog found` did not name it, and its number was given again.

**Cause.** The nodes' lists of later nodes were kept in `catalog/`, and so were lost exactly when they were needed.

**Fix.** Each node keeps a second copy beside its settings.

**Cost.** A restore may now wait for such a node, until it is started or given up with `--without`.

**Test.** `TestARestoreKnowsOfANodeThatWasAddedSinceTheBackup`.
