# A restore by a node whose clock was behind gave version numbers again

Found by a model tester that had written none of the code.

**How it showed.** The restoring node's clock read 2025. `x@2` was given to other samples, and the trash did not get its seven days.

**Cause.** A restore's number is the time, and version numbers jump by it. It came from that one clock.

**Fix.** It is the median of the clocks of the nodes that answer, or the later of two.

**Cost.** One field in a node's answer to a greeting.

**Test.** `TestARestoreIsNotDatedByOneWrongClock`.
