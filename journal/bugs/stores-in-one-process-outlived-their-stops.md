# Three tests of the store failed now and then

The tests' stores share a process, so a stop did not end all that the end of a process would. Load alone gave no failure in over 200 runs of each. Stopping the process for up to 7 s at a time gave three, and forcing each suspected race gave the rest.

| Cause | Tests | Evidence | Fix |
|---|---|---|---|
| A mount waits only 200 ms for its index. If the node was then booted again, the old indexing removed the new mount's probe, and so failed its disk. | `TestHalfCopiesOnTwoDisksHoldUpNoRebuild`, `TestAGroupIsNotSplitFromAStalePlace` | With one disk's first indexing 0.5 s late, they failed 11 of 77 runs and 25 of 304. | `boot` waits for the old indexing. Then none of 129 and 288 failed. |
| A halted node kept its session, and with it the janitor's name if its claim was under way. The first guess, that the release timed out, is not needed. | `TestANodeIsNotRemovedWithASoundThirdCopyJustAfterRotIsFound` | 4 of 150 halts that were timed to meet a claim left the name held. The test fails if node 1 has it. | `run` frees a halted node's claims. |
| The rebuild had 20 s, though only the test's own steps advance it. | `TestHalfCopiesOnTwoDisksHoldUpNoRebuild` | It missed that twice with such stops. With more time, 765 runs took 8 to 18 steps. | It has 40 steps. |

`TestAGroupIsNotSplitFromAStalePlace` had another cause, which e6d9dd28 mended: without that commit's wait it fails 9 of 981 runs.

**Also found.** [A paused node took a disk for hung](a-paused-node-took-a-disk-for-hung.md).
