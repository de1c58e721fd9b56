# After a restore, two failed disks were taken for one, and files were deleted

**Found by** a model, when `TestNothingIsDeletedAfterARestoreWhileDisksOfTwoNodesAreOut` failed on an overloaded machine. It was not shown on real processes.

**How it showed.** Two nodes started after a restore with loss, each with a failed disk. A purged signal's files were deleted, though an append on those two disks might have shared them.

**Cause.** `recordSpared` went by the failed disks that the catalog knew of. While one node had reported and the other had not, it recorded that `lost+found` could do without the first.
The second was then a single loss too, and collection went on.

**Fix.** It calls the roll, as the check that resumes collection does. My first guess was that this check was at fault.

**Cost.** One more call to each node when some node's troubles change.

**Test.** `TestNothingIsDeletedAfterARestoreThoughOneOfTwoNodesIsLateToReportItsDisks`, which failed 4 times of 4 before.
