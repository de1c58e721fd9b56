# A waiting move blocked maintenance

- **Found by.** A model tester who wrote none of the code, trying the fix for [drained disks](drained-disks-held-the-catalog.md).
- **How it showed.** A member waited to move until a node's maintenance ended, and that maintenance could then not be extended. The fix had caused this.
- **Cause.** Each waited for the other.
- **Fix.** A move goes first only if the node to be stopped is up, and not yet under maintenance.
- **Cost.** None.
- **Tests.** `TestAMoveThatWaitsForMaintenanceLetsThatBeExtended`.
