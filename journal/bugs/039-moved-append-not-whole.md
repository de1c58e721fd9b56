# An append that had moved could not be brought back

**Found by** a model tester that had written none of the code. After a restore with loss, `catalog found` said that an append lacked half its rows, with every file on a disk.

**Cause.** The search for moved files looked for one file of each group, and took the others to be beside it. The base's files had gone back to their old nodes, and the append's had not.

**Fix.** Each file that is not on its group's homes is asked for by name on every node, a thousand at a time.

**Cost.** One new call between nodes. `undrop --into` surveys each piece before it copies it.

**Test.** `TestAnAppendThatMovedInTheLostHistoryComesBack`.
