# A drain took a seat from a catalog with two members under maintenance

Found by a model tester that had written none of the code.

**How it showed.** Two of five nodes were called safe to stop. A third was drained and lost its seat. Stopping the two then left two of four members, and every request failed.

**Cause.** The choice of seats counted a node under maintenance as up while it still ran.

**Fix.** It counts as down, and is not given a seat. A change of seats also rewrites a node's record, on condition that none has changed, and `maintain` reads the roster from the catalog. So of the two, the later sees the earlier.

**Cost.** A drained node may keep its seat until the maintenance ends.

**Test.** `TestNoChangeOfSeatsCountsOnANodeUnderMaintenance`. No test forces the race.
