# A restore on a node with no seat waited for a node that was running

- **Found by.** The model that had restores wait for every node, as a lead. Another showed it on real processes.
- **How it showed.** Node 7 was added after the backup. A restore on node 6, with `--last-node 7`, waited for it for ever, though all eight ran.
- **Cause.** Node 6 had no address for node 7, and a node greets only those with seats.
- **Fix.** The restore's greeting names the nodes that it could not reach. Each answer has the addresses of those that have greeted that process.
- **Cost.** One optional field in a greeting, and one in its answer. Both are empty outside a restore.
- **Limit.** If every seat that the sought node knows of is given up, only `--cluster` has its address.
- **Test.** `TestARestoreOnANodeWithNoSeatFindsAnotherThroughTheSeats`.
