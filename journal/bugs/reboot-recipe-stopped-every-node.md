# The manual's loop for rebooting could stop every node at once

**Found by** a model tester that had written none of the code, with a reboot that returned 2 s before its node stopped.

**Cause.** The loop waited until the node answered, which the old process still did. It then ended the maintenance, and the next node was safe to stop.

**Fix.** A node's record has the process that was found safe to stop, and `cluster maintain --await-restart` waits for another. Waiting for the node to fall silent would miss a quick restart, and take a passing error for a stop.

**Cost.** A field in the record, one in the API's `Node`, and an option.

**Test.** `TestTheRebootRecipeStopsOneNodeAtATime` runs the manual's text.
