# A split paused for 30 s after each version

**Found by** a model tester, before the [split](a-group-that-fits-nowhere-filled-every-disk.md) had been released.

**How it showed.** A node died with 40 results of 1 MiB under one name, in a group that fitted on no disk. After 140 s, 36 still had one copy. Under 40 names all were mended in 45 s.

**Cause.** A try moved one chain of appends, and the name then waited 30 s even if that had succeeded. Each result is a chain of its own.

**Fix.** A try goes on to the name's earlier versions, with the same check of room for each, while the same moves are stuck. One that ends early because those have changed is followed by no pause. The 40 results now take 45 s.

**Cost.** More versions may be split before the old files are deleted and the rest of the group is found to fit, as was already so under separate names.

**Test.** `TestOneRoundSplitsSeveralVersionsOfAName`.
