# An append missed a move

**Found by** a model tester, on a recording that grew twice a second. Release 73ec1df has it too.

**How it showed.** `redistribute` succeeded, but the latest version lay where it did, and 256 MiB took 1,050 MiB for good. A rebalance doubled the recording too.

**Cause.** After a move, `follow` lists the later versions once and rebases each. An append that began after the listing, on a version not yet rebased, took the old files.
Nothing marked it, and every later append took them from it. The janitor's `catchUp` had the same gap.

**Fix.** Both end with `markLate`, which looks at the versions begun since, and marks for the janitor those whose base has moved. Any append that begins later still has the new files,
since it commits on its base's record. Listing again until nothing is new was not chosen, as a move might then never end.

**Cost.** One more listing of keys after a move of a recording. Appends with no pause between them keep the old files until there is one, since an open version can't be rebased.
A recording that the bug has doubled is not sought out: the next `redistribute` of it mends it.

**Tests.** `TestAnAppendThatBeginsWhileOthersFollowAMoveFollowsToo`, `TestAnAppendThatBeginsWhileTheJanitorCatchesUpFollowsToo`.

**Still open.** Until such an append has closed and followed, the old copies are on the disks. A rebalance counts them, moves too much, and reports an evenness that goes when they do.
Having it wait for the marks was not tried, since an abandoned append would hold it up for good. `TestARebalanceBesideAnAppendEndsEven` is expected to fail.
