# The catalog filled its members' disks, and never returned

- **Found by.** A model tester who wrote none of the code. Bug 433, by which members kept 5,000 commits in memory whatever their size, has the same cause.
- **How it showed.** About 160 calls of `set --keep` on a recording with long headers filled four disks of 400 MB, with a catalog of 1.5 MB. No member then ran, and none had room to found another.
- **Cause.** The log was cut every 10,000 commits, history went after five to ten minutes, and only a size of 8 GiB refused anything. Nothing looked at bytes, or at the disk.
- **Fix.** `etcd/room.go` gives each member a quota of a quarter of its room. The members tell each other theirs when they compare tallies, and the catalog's is the largest that a majority have. New work is refused past that. The leader compacts early when history takes much of it, and commits of over 2 KiB wait for that. The log is cut every eighth of the quota, or 64 MiB, and its files are deleted at once. At most 64 MiB of it stays in memory.
- **A catalog that is already stuck.** A founder with less than four times its database free copies only what a compaction up to the tally would keep. The tally then checks that choice.

| Option | Why not |
|---|---|
| Each member refuses by its own disk | One small disk would stop all ingests, and one large disk would let a client fill the others. |
| Refuse large commits until the usual compaction | One user could stop everyone's ingests for ten minutes, and drops are large commits too. |
| Always leave out history in a recovery | A listing that is under way would fail, where it now goes on. |

- **Cost.** In a flood, old values may last for only two seconds, so a backup may have to be taken again. A member that is over 64 MiB behind is sent a whole copy. On a disk of under 32 GiB the catalog's limit is lower than it was, and `catalog_limit_bytes` gives it.
- **Tests.** Those of `internal/cluster/etcd/room_test.go`.

## What a model tester found in the fix

- **A full catalog still grew.** It took `set`, whose event and kept reply no compaction frees, and 7,903 calls filled disks of 48 MB. Now a user's change to a signal needs room unless it is a drop, a purge, a close or `accept-loss`, and a reply that changed nothing is kept only if there is room (`TestAFullCatalogTakesOnlyTheChangesThatEndSomething`).
- **The limit rose as the catalog grew,** since a member counted a reserve that it did not have. It now counts its files.
- **Open: a flood fails other users' long statements.** A statement reads as of its start, and on a small disk the flood leaves two seconds of history. It fails with an explicit error. Holding the flood back for longer would time out everyone's large commits, since a member can't tell users apart. `TestAFloodOfLargeCommitsLeavesALongReadItsRevision` is expected to fail.
- **Not taken: trimming events and old jobs to a share of the limit.** Another program that filled the disks for a minute would then delete the record of who did what.
