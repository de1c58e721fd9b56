# Tests assumed exactly two copies, and logs that never lag

**Found by** CI, where two tests failed that had passed on the same commit an hour before, and then by two searches for more of their kind.

| Test | Cause | Fix |
|---|---|---|
| `TestOldAppendsComeToShareTheirFiles` | Its imitation of format 1 wrote with no wanted sites. A write that stalls for 0.5 s makes a third copy, and old names are kept for a week, so the count of names was never 4 | The imitation chooses its two sites first |
| `TestASecondRestoreLosesNeitherHistory` | It kills nodes one by one. A node that was left replaced a dead one's copy in `lost+found`, and the next restore linked that back | It notes those copies once every node is dead |
| `TestAcceptedLossFromALogKeepsOnlyTheUsersNamed` | It kept only one log of three, which a commit need not have reached | A commit that needs that log comes first |
| `TestANodeIsReplacedWithoutTheUsersDirectories`, in a later run of CI | Its `replace` could run before the goroutine that starts the other nodes, and then rightly started nothing | It waits for one of them |

CI's output had no message for the first, so its cause there is inferred: this is the only way in which it was made to fail.

**The searches.** Plain repeats showed nothing.

- Stopping a test's processes at random, for up to about a second, failed the first in 4 runs of 964 and the second in 6 of 148. After the fix the second failed none of 158.
  Three such runs of the packages that start clusters found the third test, and [a bug of the rebalance](rebalance-gave-a-segment-two-mirrors.md).
- A scratch patch that stalls a share of all writes at once is far quicker for that one cause. It found [a dozen more tests](../changed-tests.md), and two bugs:
  [a wrong spread](rebalance-counted-lost-rows-on-their-new-node.md), and [a third copy that stays](a-third-copy-stays-on-a-home.md).

**Wrong guesses.** For the first, that a rebase had leaked a link, or deleted a page under the test's read. For the second, that a restore took a starting node for a lost one.

**Under the race detector** a later run failed `TestSetInTheTrashReachesWhatComesBack`, when a node heard nothing for 2 s. A meter in the stores' tests showed the whole process pausing every few seconds,
for longer as it grew: 0.75 s at 6.5 GB, two minutes into seven. Fewer cores or fewer tests at once helped little. So `make race` gives each process 16 tests. No test changed. An independent checker, a model, found it narrower: races between tests of different batches go unseen.

**Left.** `TestALoadOutlivesANode` is right to fail if one of its ten small writes stalls, since the third copy is an open bug. `TestHalfCopiesOnTwoDisksHoldUpNoRebuild` once
missed its 20 s, under the race detector and random stops at a load near 100. It then passed 170 runs with the same stops and less load.

**Cost.** None.
