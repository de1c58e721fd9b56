# A home under maintenance stalled a removal

- **Found by.** A model tester who wrote none of the code (bug 187).
- **How it showed.** With one home of a sealed recording stopped, the removal of another node waited for it, and did not name it.
- **Cause.** A move's end, the handing over and the removal each waited for all homes, as a pair's must.
- **Fix.** All three ask `Housed.MayDoWithout`: the rest could lose another node, and are more than *m*, so that one of them knows every stripe that can be decoded. A stripe that must wait is compared meanwhile. A removal names the nodes, room or conversion that it waits for.
- **Cost.** A removal still waits for a stopped node that has one of some row's two copies, and says so.
- **Test.** `TestAStripeLeavesANodeWhileAnotherHomeIsUnderMaintenance`, `TestADrainNamesTheNodeThatItWaitsFor`.
