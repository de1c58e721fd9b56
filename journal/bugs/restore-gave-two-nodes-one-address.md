# A restore left two nodes at one address, and neither could be changed

**Found by** a model tester that had written none of the code.

**How it showed.** A node was removed after a backup, and its machine added again as a new node. After a restore with loss, the old one could not be removed, nor the new one drained or maintained. So `lost+found` was never fully searched.

**Cause.** The restore rightly keeps both. Every edit of a node then checked that its address was unique, even one that left the address alone.

**Fix.** Only an edit that gives a node a new address is checked. Certificates already keep one node from answering for the other.

**What failed.** That also let the old node be replaced at the address where the new one runs, as another tester saw. That is refused again. The first rule for it took the higher number for the
later node, which is untrue after `replace --host`. It now asks whether the other is active or up (`TestANodeIsReplacedAtTheAddressOfARemovedOneThatARestoreBroughtBack`).

**Cost.** None.

**Test.** `TestNodesThatARestoreHasGivenOneAddressCanBeChanged`.
