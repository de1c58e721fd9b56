# Members in the trash were never sealed

- **Found by** a model tester who wrote none of the code (bug 391). A join or an amendment whose members were dropped kept two copies, and status showed nothing waiting.
- **Cause.** The sealer asked `Record.Dropped`, though a join keeps its members in use.
- **Fix.** `version/live.go` says once whose rows are live. The sealer and its walk ask that. A commit that undrops a join, or makes one of members in the trash, marks the join, and the sealer passes that mark on to what the join reads. One mark keeps the commit small however many members there are.
- **Cost.** The daily walk makes one more call for each unsealed recording in the trash.
- **Tests.** `TestMembersInTheTrashAreLiveWhileAListedJoinReadsThem` and `TestMembersInTheTrashAreSealedWhileAJoinReadsThem`.
- **More of the kind.** `catalog found` hid a leftover manifest only of a listed version. Once members were sealed, the stored cluster of 0.5.0 showed one of theirs after a restore. It now asks whether the version is live.
