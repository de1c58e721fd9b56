# After a restore, adding a node retired others with no drain

**Found by** a model tester that had written none of the code. Two nodes were removed after the backup, and put back in use by the restore. A later `cluster add` removed them again at once, and recordings made since the restore lost both copies.

**Cause.** The cluster's directory kept its removals over the catalog's word, and gave them to the new node. At every start after a restore, a node wrote the removals in its settings into the catalog.

**Fix.** The directory takes the catalog's word on removals. A node that still remembers one only drains that node, once for each restore, so the drain can be called off. The restore itself does not wait for such a node, and withdraws its certificate, but only drains it too. No node refuses a removed one's certificate on its settings alone.

**A wrong guess.** The restore at first still retired it unless the backup showed an earlier restore, since nothing runs yet. A model tester pointed out that one backup can be restored twice.

**Cost.** A few keys in the catalog. A node that really is gone needs `cluster remove` again.

**Tests.** `TestAddingANodeRetiresNoneThatARestorePutBack`, `TestARememberedRemovalOnlyDrainsANodeAndOnlyOnce`, `TestARestoreRetiresNoNodeThatItsBackupLists`.

**On the way.** `cluster status` then failed on such a node, since it asked through one that its credential did not list.
