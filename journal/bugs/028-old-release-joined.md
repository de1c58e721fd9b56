# A node of 0.2.0 joined an upgraded cluster

**Found by** a model tester that had written none of the code.

**How it showed.** A node that was rolled back to 0.2.0 joined, and within 25 s had deleted every file that the new release had stored on it. One
that missed the upgrade and came back later counted as up, and failed every ingest and spread job.

**Cause.** The conversion marked only the catalog's log. A node with no seat had nothing that 0.2.0 refuses, and the catalog served any node's certificate.

**Fix.** Three fences, since each covers a case that the others miss.

| Fence | Stops |
|---|---|
| The catalog's members give no lease or transaction to a client that names another protocol | a node that never ran this release |
| Once a node has joined, its `node.json` has format 2 | a rollback, at once and with a clear error, and [0.2.0's restore](029-old-release-restored.md) |
| Each segment has a second marker | 0.2.0's collector, even if the settings are copied afresh |

The last two are set only after the node has joined, so a cluster that can't be converted still runs on 0.2.0. A cluster that 73ec1df converted gets them at its next start.

**Not chosen.** Refusing in the TLS handshake would cover the nodes' own port too, but the old node would log only a broken connection.
A node of 73ec1df that held a seat [still got in](earlier-release-joined-a-recovery.md), through its own member.

**Cost.** No going back to 73ec1df either. Format: `node.json` and one small file in each segment.

**Tests.** `TestANodeOfAnEarlierReleaseCanNeitherJoinNorCommit`, and `expectEarlierReleasesShutOut` on each stored cluster. Neither runs 0.2.0
itself. The tester's scripts do, and pass.
