# A catalog member panicked on a database that etcd had closed

A model saw a member panic once while its node was being removed, and kept no trace. Another reproduced a panic at removal, and found the one at a snapshot by reading.

**How it showed.** A nil pointer in bbolt's `Tx.Bucket`. The member's status then said that it was damaged. After a removal that is only a false alarm, but after a snapshot a sound member had to rejoin.

**Cause.** etcd closes the database when it stops, and when a snapshot has replaced it, and warns nobody but its store.
The guard went on to read it or save a tally in it. At a removal, so did calls that were under way, since the process ended only after etcd had closed everything.
The guess that the reflection in `unexported.go` was at fault was wrong. So was the guess that a snapshot leaves the store unchecked: etcd keeps `checkedStore`, and the guard verifies the new database.

**Fix.** The guard uses a database only within `checkedStore.whileOpen`, for which the store's `Restore` and `Close` wait. A member's process ends as soon as etcd begins to stop, and keeps etcd from closing the database first.

**Cost.** A snapshot that arrives during a scrub is applied when that has finished.

**Test.** `TestAMemberThatIsRemovedWhileBusyEndsUndamaged` removes members that run as processes. It widens the race with reads that need no leader, which nodes don't make.
`TestASnapshotDoesNotEndAMemberThatIsTallying` sends a real snapshot, and then resumes a tally of the old database by hand. That race was not seen to happen unaided.
