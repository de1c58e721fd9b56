# A rack that returned got no seat

- **Found by.** A model tester who wrote none of the code (bug 210).
- **How it showed.** A rack missed a recovery and stayed off for 10 minutes. It was then given no seat for 10 more.
- **Cause.** Its time without a vote was held against it, as if its members kept failing.
- **Fix.** Only the time for which the node is up counts.
- **Cost.** None.
- **Tests.** `TestOnlyTheTimeThatANodeIsUpCountsAgainstItsMember`.
