# `cluster replace` waited three minutes on a stopped local cluster

- **Found by.** A model tester, who followed the manual: `restore --without 3`, `cluster replace 3`, `cluster start`.
- **Cause.** It started the new node and waited for it to serve, which it could not do alone. It held the directory meanwhile, so `cluster start` waited too. The test had called `RemakeNode`, and not the command.
- **Fix.** If no node runs, it makes the directory, and says that `cluster start` starts the node with the others.
- **Limit.** If some nodes run, it starts the node and waits as before, since the catalog may need only that one. If they are still too few, it gives up after three minutes, with the replacement made.
- **Test.** `TestReplacingANodeOfAStoppedLocalClusterLeavesItForTheStart`.
