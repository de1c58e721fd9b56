# A restore did not wait for nodes that it had forgotten

Noted by the model that [made restores wait](038-restore-ignored-logs.md), and shown in a test by another.

**How it showed.** A cluster grew from three nodes to six after its backup. The first three lost all their disks, got their first settings again, and were started alone after `catalog restore --accept-loss`.
They started from the backup, though the three logs on the newer nodes would have lost nothing.

**Cause.** Nothing that they had named the newer nodes, and the restore took that to mean that there were none. To them it looks exactly like a cluster of three that has lost everything, so only the operator can tell.

**Fix.** A restore takes later nodes from the cluster's directory whenever `--cluster` names it. On a node that has no roster, no list of added nodes, and has never run with its settings,
`--accept-loss` is refused without that directory or `--last-node`. It waits for nodes that it knows only by number until they call.

**Cost.** One more option in that case.

**Limit.** A node can't tell that its whole disk is an old copy. If every node that starts has one from before the cluster grew, or none, only `--cluster` or `--last-node` tells it of the others.

The wait itself [left out some nodes that it knew of](restore-passed-over-silent-nodes.md).

**Tests.** `TestARestoreWaitsForAddedNodesThatItsNodeHasForgotten`, `TestARestoreOnANodeThatHasLostItsRecordsMustBeToldOfLaterNodes`.

**Tests that changed.** The first of those expected a wait for nodes that nothing had named, which no program could do. It expects the refusal, then the wait, and then every commit. The host's other tests of restores give the last node's number.
