# Removing a whole rack at once gave two copies, though stripes fitted

- **Found by.** A model tester who wrote none of the code, as a lead.
- **How it showed.** In racks of 3, 3 and 2, a dead rack of three was removed. Recordings in 4+2 got two copies, where removing the same nodes one by one gave 2+2.
- **Cause.** A code wider than the nodes in use gave way to the code for new recordings, and five nodes have none. The code that the racks hold was tried only if the old one still had nodes enough.
- **Fix.** That code is taken whenever it leaves a node free. So 9+3 also becomes 6+3 on eleven nodes in three racks, where it became 4+2.
- **Cost.** Those take the space of two copies, and of 4+2. Recordings that already have two copies keep them until the cluster has eight nodes again.
- **Test.** `TestRemovingADeadRackLeavesTheStripesThatTheOtherRacksHold`, `TestTheCodeSuitsTheNodesAndRacks`.
