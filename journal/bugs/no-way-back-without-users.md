# Two dead ends on the way back from a loss

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With every system disk lost and no `users/`, `cluster replace` wanted a credential, and `user renew` a running node. And `catalog restore` refused a local cluster with a deleted node directory.
- **Cause.** `replace` opened a client before it knew whether there was a catalog to call. Only `cluster start` made a local node's directory again.
- **Fix.** With no credential and no node serving, `replace` goes on as it does without the catalog. `restore` makes the directory as `start` does.
- **Cost.** None.
- **Tests.** `TestANodeIsReplacedWithoutTheUsersDirectories`, `TestALocalClusterIsRestoredWithoutANodesDirectory`.
