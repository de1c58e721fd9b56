# A restore with loss passed over silent nodes that had later logs

- **Found by.** The model that [made restores wait for forgotten nodes](restore-forgot-newer-nodes.md), which left it as a known issue. The model that fixed it found the second way.
- **How it showed.** With every roster lost, the restore went on while up to two nodes beyond the lowest six were silent. With a roster, it waited only for that one's seats.
  In simulation, node 5's seat moved to node 6 while it was down, and nodes 0 to 4 then lost their disks. The restore took node 5's roster and old log, and never called node 6, which had every commit.
- **Cause.** It took a guess, or any surviving roster, to say who may have a log.
- **Fix.** It waits for every node that is neither known to be removed nor given up with `--without`, and names those that are silent.
  It also takes moved nodes' addresses from the cluster's directory, since a node calls only seats, and the one that restores may have none.
- **Why nothing less will do.** The backup has a roster, but seats move ten minutes after a failure, to any node. A node's copy may be from before it went down, or from an old disk.
  Only logs from enough seats to meet every majority show that a roster was the last, and a restore with loss is for when those are missing.
- **Cost.** In a cluster of over six nodes, a restore that loses commits needs every node started or given up, and one that is given up must then be replaced. A recovery without loss needs no more than it did.
- **What failed before.** The first try did just this, and was taken back because the manual let a restore go on without a node that had no seat. The manual has changed.
- **The model** of the catalog does not cover restores with loss.
- **Tests.** `TestARestoreWaitsForEveryNodeThatMayHaveALog`, `TestARestoreUsesTheLogOfANodeThatNoRosterNames`, `TestARestoreOfSevenNodesWaitsForTheSeventh`, `TestARestoreTakesTheAddressOfAMovedNodeFromTheClustersDirectory`.
  The first replaces `TestARestoreWithNoRosterWaitsWhileTheSilentNodesCouldRecover`, which required the restore to go on with two nodes silent, or with a roster and three silent.
