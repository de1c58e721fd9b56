# A redistribution committed rows to two nodes under maintenance

**Found by** a model tester that had written none of the code.

**How it showed.** Both had been called safe to stop while the pieces were written.

**Cause.** A mover looks at its copies again after a new epoch, but not at who is under maintenance.

**Fix.** It does, and starts again if a piece is on two such nodes.

**Cost.** That redistribution copies again.

**Tests.** `TestARedistributionCommitsNothingToTwoNodesUnderMaintenance`.
