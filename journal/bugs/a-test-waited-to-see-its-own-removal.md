# A test waited for ever to see its own node's removal

**Found by** a run of the whole CI at a load average of about 200. `TestANodeThatMissedARestoreAcceptsOneThatItPutBack` hung until its package's ten minutes were over.

**Cause.** The test's own node removes itself, and `Remove` waits until that node's view shows it. The stacks showed the commit made, and the node's follower refused: the members had cut it off before its watch delivered.
A real node ends when it is refused, and the client asks another. The test waited for that refusal only afterwards.

**Fix.** The test waits for the refusal while it removes the node, as a node does. The limit and the assertion are the same.

**Not chosen.** Having `Remove` return at once for the node itself. `AwaitWithdrawals` goes by the view, so the command could then return before the certificate was withdrawn.

**Cost.** None.
