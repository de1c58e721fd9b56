# A late removal could retire the machine that had replaced its node

**Found by** a model tester's reading of the code, and then shown by a test.

**How it showed.** The registry removed a node that had been replaced since its drain.

**Cause.** `cluster replace` takes no turn, and any state could become removed.

**Fix.** Only a draining node can. A removal that is only waiting also takes no turn, since each poll overtook `cluster maintain` of that node.

**Cost.** None.

**Tests.** `TestALateRemovalSparesTheMachineThatHasReplacedItsNode`, `TestARemovalThatOnlyWaitsOvertakesNoOtherRequest`. Three tests that removed an active node now drain it first.
