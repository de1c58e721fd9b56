# After a restore, a segment's number was given twice

**Found by** a model tester that had written none of the code. A node had got a disk since the backup, and was still down. A new node was given that segment's number, and the first never served again.

**Cause.** New segments took the next number that the catalog knew to be free.

**Fix.** After a restore with loss they start at the seconds from 2026 to the restore, as version numbers do with milliseconds. A fixed jump would repeat if one backup were restored twice. `cluster add` takes the numbers from the catalog.

**Cost.** Such numbers have eight digits.

**Test.** `TestARestoredCatalogGivesNoSegmentTwice`.

## The tester's script can no longer pass

It leaves node 6 down, without `--without`, and needs the restore to go on. A restore now [waits for every node](restore-passed-over-silent-nodes.md), so the script ends unsure.
A model that wrote neither fix checked that, and **agrees** that a sound restore must wait there.

- The six nodes that start have lost `catalog/`, and with it every roster. Their other files would be the same if node 6 had taken a seat after the backup, and held the only later log.
- **Not built: a list of every node that was ever offered a seat**, kept outside `catalog/` and synced on a majority before each offer. It would pass the script, and leave a window.
  Six machines put back from file backups that leave out `catalog/` look just like the script's, with lists from before the offer. A recovery allows for one old disk, but a restore with loss is for when more have failed.
  A restore itself gives out seats with no majority of the old ones, and earlier releases kept no list. Nor would it help when whole disks are lost, since it would go with them.
- **The cost stands.** A node that is down during a restore with loss must be named in `--without`, and then replaced. Its disks can stay.

`TestANodeAddedAfterARestoreIsNotGivenAnAbsentNodesSegment` takes the script's steps on seven real nodes, with `--without 6` and a new credential for node 6, which keeps its disks.
It requires that node 6 serves, as the script does, and also that it has all its segments and shares none. With the fix taken out, node 7 is given segment 7, which node 6 has, and the test fails.
