# A small search waited while a large one was planned

**Found by** a model tester that had written none of the code, in trying to break [the bound on searches](054-many-channels-at-many-dms.md), which caused it.

**How it showed.** A search that runs in 0.2 s took 14 s to submit, behind another user's abandoned `--explain`.

**Cause.** Every request of over 16 DMs waited in one line for the node's turns at planning.

**Fix.** Small searches have a line of their own. Letting them all pass would unbound the memory of a burst.

**Cost.** Four small plans' memory. Large requests still wait for each other, and planning does not stop when its caller goes. **Test.** `TestASmallSearchDoesNotWaitWhileALargeOneIsPlanned`.
