# A spare was not found once it had moved

- **Found by.** A model tester who wrote none of the code (bug 191).
- **How it showed.** After two removals a read failed with three nodes down, though every piece was on the others.
- **Cause.** A piece names its spare's sites as they were at the seal, and not its group.
- **Fix.** When a sealed piece can be neither read nor decoded, every node is asked for its spare by name.
- **Cost.** One call to each node before such a read fails.
- **Tried or left.** The spare's own manifest has the group, but its pages may be on the nodes that are down.
- **Test.** `TestNoRowsOfAnAppendBecomeGapsWhileTheirSpareIsOutOfReach`.
