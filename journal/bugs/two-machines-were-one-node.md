# After a restore, two machines served as one node

**Found by** a model tester that had written none of the code. A node that was added since the backup was down, and its number was given to a new machine. Both then served, and ingests through the old one kept a copy that no other node could find.

**Cause.** Nothing that survived knew of the first machine, and no node compared itself with its record.

**Fix.** The nodes' lists of later nodes outlast `catalog/`, so the number is seldom given again. If it is, the old machine's segments or address differ from the record's, and it refuses to start. It can be added as a new node, with its segments, and `catalog found` then searches them.

**Not done.** A jump in node numbers. They index lists everywhere, and whatever filled the gap would have to be neither removed nor down.

**Cost.** One more read at each start.

**Tests.** `TestAMachineWhoseNumberWasGivenAgainIsRefused`, `TestAMachineThatARestoreNeverHeardOfComesBackAsANewNode`. The tester's script can't pass as it is, since the restore now waits for the node that it leaves down. It passes if it also deletes the nodes' lists, as [an independent check](../changed-tests.md) confirmed.
