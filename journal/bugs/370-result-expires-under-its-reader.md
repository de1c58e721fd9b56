# A result expired under its reader when one node failed

- **Found by** a model tester who wrote none of the code (bug 370).
- **How it showed.** A dump to a slow pipe failed half way, some 20 s after the node with its hold had been killed or paused. The result was gone.
- **Cause.** A hold was one open call, and one key in that node's session. No client looked at it again.
- **Fix.** After 5 s, both clients have calls to two nodes. They renew one every 5 s, and at once if the last has ended. The old call stays open until the new one is answered. `held=true` lets a hold be renewed after a drop, but only from a pin that the user still has. An orderly stop of the whole cluster ends every session, so a node expires nothing in its first five ticks.
- **Cost.** A reader that lasts over 5 s has a second pin, and makes one call every 5 s. Python has a thread for each hold.
- **Test.** `TestAHoldOutlastsAnyNode`, `TestADroppedVersionIsHeldAgainOnlyWhileItsReaderHasIt`, `test_hold.py`.
- **Also weighed.** Renewing only when the call ends. A node that the client reaches, but that has lost the catalog, keeps the call open and loses the key. Python also can't tell a paused node from an idle call. The first fix moved one hold round all the nodes, which cost two commits for each member of a join at every move.
