# A write that stalled went only to nodes under maintenance

Found by `TestNoPieceIsCommittedOnlyToNodesUnderMaintenance`, which failed once on a loaded machine. It passed 60 further runs, so the cause was found by reading, and then shown by stalling a disk.

**How it showed.** Both copies of a new piece were on two nodes that could be stopped together.

**Cause.** A second node under maintenance was only a drawback, and a lesser one than a node that had stalled on the piece for half a second. Also, a copy that had been given up on could finish late, and count beside its replacement.

**Fix.** Such a site is barred, and of two such copies that finish only the first counts.

**Cost.** A write waits for a slow node, or fails, if all the others are under maintenance.

**Tests.** `TestAWriteThatStallsDoesNotTurnToASecondNodeUnderMaintenance` and `TestAWriteThatEndsLateIsNotPairedWithASecondNodeUnderMaintenance` in `storage/store`.
