# A version with lost rows never converted

**Found by** a model tester that had written none of the code.

**How it showed.** Two nodes were lost at the upgrade, with a few rows on just those two. None of the recording could be read, restored or salvaged, and neither node could be removed.

**Cause.** A cycle: the conversion waited for the nodes' removal, and removal waited for the conversion.

**Fix.** A piece with no copy within reach is converted where it lies, once its nodes count as lost, and the version is marked as hurt. A hurt version keeps
its old file names past their week, since a node that returns has the last copies under those names alone. Repair then gives them their new ones.

**Not fixed.** A version whose old list of rows is itself out of reach can't be converted, as nothing says what it holds. Its error names the two ways out.

**Cost.** The old names of a hurt version, which take no space of their own.

**Test.** `TestAnOldVersionConvertsWithoutTwoLostNodesAndIsWholeWhenTheyReturn`.
