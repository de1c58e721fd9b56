# After a restore, a segment's number was given twice

**Found by** a model tester that had written none of the code. A node had got a disk since the backup, and was still down. A new node was given that segment's number, and the first never served again.

**Cause.** New segments took the next number that the catalog knew to be free.

**Fix.** After a restore with loss they start at the seconds from 2026 to the restore, as version numbers do with milliseconds. A fixed jump would repeat if one backup were restored twice. `cluster add` takes the numbers from the catalog.

**Cost.** Such numbers have eight digits.

**Test.** `TestARestoredCatalogGivesNoSegmentTwice`.
