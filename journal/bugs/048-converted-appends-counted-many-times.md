# A converted recording was counted and moved once for each append

**Found by** a model tester that had written none of the code.

**How it showed.** 305 MiB in 100 appends was counted as 15,736 MiB, and a rebalance made its files 6 times as large.

**Cause.** Each version was converted by itself, with its own link to every piece and no holding in common.

**Fix.** After the conversion the janitor has each such version share the files of the one before, by the step that already follows a move. The rows' checksums
prove that one continues the other, and the earlier must have both its copies. Sharing during the conversion was the first idea. It would not have mended the clusters that 73ec1df
has converted, or the copies that a rebalance has multiplied, and this does both. The old names keep their week.

**Cost.** One walk of all versions, once, and a second manifest for each append. The links still grow as the square of the appends until that is done. Each shows as a `move` in `events`.

It is a move like any other, so a backup of format 2 from before it lists files that have gone. A model that upgraded a cluster through both releases found this: after a restore with loss of the backup
from just before the upgrade, the appends were unavailable, and came back whole from `lost+found`. Keeping the replaced files for a week would keep the multiplied copies too, and was not built.
The changelog says to back up again after these moves.

**Test.** `TestOldAppendsComeToShareTheirFiles`, for both kinds of cluster.
