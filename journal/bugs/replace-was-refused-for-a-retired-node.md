# A replacement was refused for the sake of a retired node, with no remedy

**Found by** a model tester.

**How it showed.** Node 3 was removed after a backup, and its machine was added again as node 4, and lost. After `restore --without 4`, `cluster replace 4` said only that node 3 had the address.

**Cause.** The restore listed node 3 as active, and [two nodes at one address](restore-gave-two-nodes-one-address.md) are told apart by which is on its way out.

**Fix.** The refusal and the manual say to drain the retired node first. The refusal itself stays, since the catalog can't tell which of the two is the retired one.

**Test.** `TestAReplacementThatARemovedNodeHoldsUpNamesTheRemedy`.
