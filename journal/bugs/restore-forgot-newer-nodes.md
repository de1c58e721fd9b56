# A restore does not wait for nodes that it has forgotten (open)

Noted by the model that [made restores wait](038-restore-ignored-logs.md), and shown in a test by another.

**How it shows.** A cluster grows from three nodes to six after its backup. The first three lose all their disks, get their first settings again, and are started alone after `catalog restore --accept-loss`.
They start from the backup, though the three logs on the newer nodes would have lost nothing.

**Cause.** Nothing that they have names the newer nodes. A restore takes those from the settings and `added.json` of the node on which it is run, and from any roster that it hears of.

**Partly fixed.** The loss of `catalog/` alone is covered by the [second copy](restore-missed-an-added-node.md) of `added.json`. For the rest the operator would have to be asked how many nodes there are, which was not tried.

**Tests.** `TestARestoreWaitsForNodesThatWereAddedSinceTheBackup` passes. `TestARestoreWaitsForAddedNodesThatItsNodeHasForgotten` is expected to fail.
