# Founders that were set up afresh replaced the catalog

**Found by** a model tester. Of ten nodes, 0 to 5 shared a rack, and 6 to 9 had four of the seats. After a power cut the first rack was set up from its first settings, and started 15 s before the rest.
It founded an empty catalog. The true members then joined that, and a confirmed recording was no longer listed.

**Causes.** A would-be founder asked other nodes, but took silence for consent. And nothing told two foundings apart, since each counts its incarnations from 1.

| When to found | Verdict |
|---|---|
| Once every node has answered | Not built. One dead machine in a thousand would stop a first start. |
| Once half of twelve drawn at random have | Built first, and it passed the script. But a wiped rack with ten of fourteen nodes gives that half itself. |
| Once two racks have | Not built. Machines that are set up afresh may lack `--rack`, and seats also move for other reasons. |
| **Once all but two have, of the founders and the last twelve nodes** | Chosen. A catalog that outlives a rack has at least three seats outside it. Six nodes still start with four. |

**The second guard.** A first founding puts a random number in the roster, and restores keep it. A node adopts no roster with another, except from a later restore, and so neither joins that catalog nor clears its log.
It also starts no recovery while one of its seats answers for the other catalog, since clients would then dial members of both.

**Cost.** A first start of seven nodes or more waits for nodes that 0.3.0 did without.

**Not covered.** A second catalog is still founded if all but two of the nodes asked were set up afresh, as when four of six are. The administrator must then remove it.
A node that kept running behind a partition meanwhile is not checked again, and its client could reach a member of the second. [A later entry](paused-nodes-joined-a-second-catalog.md) deals with both. The spin model has no second founding.

**Tests.** `TestWipedFoundersWaitForTheOtherNodes`, `TestAFirstStartDoesWithoutTwoNodes`, `TestNoLogYieldsToAnotherFounding`.
