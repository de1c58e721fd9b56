# A stopped node that was being drained held up every split

**Found by** a model tester, before the split had been released.

**How it showed.** A node was put under maintenance, stopped and drained, to retire it. Its small groups left in seconds. One that [fitted on no disk](a-group-that-fits-nowhere-filled-every-disk.md)
kept one copy within reach until the maintenance ended.

**Cause.** There were two. The split waited for any copy that might return, even on a node that was leaving. And if another group of that node had been emptied, its move, which
can't end without the stopped home, counted as under way, so no split began.

**Fix.** A split waits for no copy on a draining node, though it still needs one that can be read. A move that has no files and waits only for such a node holds up no split.

**Cost.** None. The first guess was the second cause alone, and the test went on failing.

**Test.** `TestAnEmptiedGroupHoldsUpNoSplit`, which fails if either half of the fix is left out.
