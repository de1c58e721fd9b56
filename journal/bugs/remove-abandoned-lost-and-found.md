# Removing nodes abandoned lost+found

**Found by** a model tester that had written none of the code. With no fault, removing two nodes in turn left 4 of 16 versions in `lost+found` beyond recall.

**Cause.** Drains and repairs move groups, and files in `lost+found` are in none.

**Fix.** While any node is draining or lost, or has a failed disk, each node sees to it that every file in its `lost+found` is in that of two active nodes. A removal waits until all have done so, and have sorted their files. It goes by file and not by manifest, so it also keeps what no manifest lists.

**Cost.** Two new calls between nodes. A piece whose two copies have different names ends with four.

**Test.** `TestRemovedNodesLeaveLostAndFoundWhole`.
