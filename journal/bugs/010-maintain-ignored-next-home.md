# `maintain` approved both future homes of a group

**Found by** a model tester that had written none of the code.

**How it showed.** Both were stopped once the move had ended, and rows were out of reach.

**Cause.** It looked only at the present homes.

**Fix.** Every node is asked, about the homes, the goal and files that have yet to be handed over. A move takes another target, and never commits, while both are under maintenance.

**Cost.** `maintain` asks all nodes and not one.

**Tests.** `TestMaintenanceLooksAtWhereAGroupIsGoing`.
