# Removing two nodes in turn failed a load

**Found by** a model tester that had written none of the code.

**How it showed.** At its end the load said that rows had lost both copies.

**Cause.** A load's files are in no group, so nothing moved them or waited for them.

**Fix.** The janitor gives them new copies, and status, maintenance and removal count unfinished work. Only waiting was not enough: a load may be idle for an hour.

**Cost.** One more read of the catalog every ten seconds.

**Tests.** `TestNodesCanBeRemovedDuringALoad`.
