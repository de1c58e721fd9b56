# While a rack was away, last copies left a tenth of each disk

- **Found by** reading, as a known issue.
- **Cause.** The limit was deliberate: a whole rack may not fit, and full disks refuse new recordings. But it also stopped rebuilds that would have fitted.
- **Fix.** A node whose booking is refused asks all nodes for the room that groups with no margin need, and for the room that they have (`repair/lastcopies.go`). If all would fit, the limit is lifted for 30 s at a time.
- **Wrong guess.** The first sum counted the free room of the node that has the last copies, which can take none of them.
- **Tests.** `TestLastCopiesTakeTheRoomToWorkWhileTheirRackIsAway` was expected to fail. `TestARacksRebuildLeavesRoomToWorkUntilItsNodesAreDrained` asserted the bug on the same disks, and now has disks that are too small.
