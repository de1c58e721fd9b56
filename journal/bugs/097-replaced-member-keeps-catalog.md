# A replaced member kept receiving the catalog

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A paused node that woke for a moment during `cluster replace` kept its vote, and got every commit until the new machine joined.
- **Cause.** A replaced node's member is taken out of Raft unless the node is live, since it is then the new machine. The old machine could still claim to be alive.
- **Fix.** A claim carries the generation of the node's certificate, and every view ignores one from before the node's replacement.
- **Cost.** A node's boot ends in its generation. One without it counts as current.
- **Test.** `TestAReplacedMachineThatWakesCountsAsDown`. The tester's script waits for the old machine to count as up, which it never does, and so can't tell.
  Without that one check it finds that no later commit reaches the old machine. That has passed [an independent check](../changed-tests.md).
