# A node that could call out but not be called counted as a copy

**Found by** two model testers that had written none of the code.

**How it showed.** Behind a one-way firewall it kept its lease. Nothing was rebuilt, status was clear, and one crash put rows out of reach.

**Cause.** Only the lease said whether a node was up.

**Fix.** Status makes a roll call. The janitor calls each node every ten seconds, and if it and up to three witnesses all fail, marks that process as cut off, which storage takes as down.
A node that is marked also gives up its duties. Letting each node go by its own failed calls would have had one broken link move both homes of a group.

**Cost.** One call to each node every ten seconds, and a new key.

**Tests.** `TestRowsOnANodeThatCannotBeCalledAreRebuilt`, `TestANodeThatDoesNotAnswerIsADoubt`, `TestAJanitorThatCannotBeCalledGivesWay`.
