# An append in lost+found lost the files that it shared

**Found by** a model tester that had written none of the code.

**How it showed.** A rebalance that was under way at the backup went on by itself after a restore with loss. It moved the listed version, whose old files were then deleted. An acknowledged append in `lost+found` shared them.

**Cause.** Nothing kept those files. The manual told operators to bring an append back before they moved or dropped its base, but rebalances, jobs, owners and the trash all do that unasked.

**Fix.** Each node walks the top pages in its `lost+found`, and has the files of other owners linked into `lost+found` too (`maintain/lostshares.go`). After a restore no collector deletes anything until all nodes but one have done so. A `lost+found` from before is mended at the next start.

**What failed.** At first only nodes that were down counted as out. Another model tester hid the top page on two unmounted disks, and lost the append.

**Cost.** A new call and a key. With two nodes or their disks out after a restore, no room is freed until one returns, or is replaced or removed. A base that is dropped keeps its room until `lost+found` is deleted.

**Test.** `TestAnAppendInLostAndFoundOutlastsTheVersionThatItShares` and `TestNothingIsDeletedAfterARestoreWhileDisksOfTwoNodesAreOut`.

**Rejected.** Ending the rebalance at the restore leaves every other mover. A hold in the catalog would have to be released when an operator deletes the directories, which nothing sees.
