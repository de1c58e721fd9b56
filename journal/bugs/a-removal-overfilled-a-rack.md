# A removal overfilled a rack

- **Found by.** A model tester who wrote none of the code (bug 166).
- **How it showed.** In racks of six and two, removing a node of the small one left three files of each 2+2 stripe in the large one, for good.
- **Cause.** Too few racks cramped a code only if some narrower code would fit.
- **Fix.** They also do if only two copies fit, provided that a drain or a removal brought that about. The janitor's record of the room changes with this, so it finds what earlier releases left.
- **Cost.** Such a recording survives the rack, but no longer any two nodes.
- **What else was weighed.** Without the proviso, the first node of a second rack would unseal a whole cluster onto itself, and so would changing a node's only disk. Those stripes stay, and show as unproven.
- **Test.** `TestARemovalThatLeavesNoRacksForStripesGivesTwoCopies`.
