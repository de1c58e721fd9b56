# What a restore with loss does to stored files

## The problem

Release 0.2.0 restored a backup and then inferred the later commits from the manifests on the segments. Scripts against real clusters showed
that files cannot say what was committed:

- With jobs racing for one name, 11 of 12 restores put another job's result in place of an acknowledged one. The loser's manifest looks like the winner's.
- An open ingest has no manifest, so its acknowledged batches were deleted.
- Drops, jobs, keys and users leave no file, so they went back to the backup's state. Cancelled jobs ran again.
- The comparison needed every node. Until then reads gave old versions, and after a node had moved it never ended.

The inference had grown to 230 lines, with a counter of histories in every version, and each repair had uncovered another case.

The catalog now recovers from its own logs ([the model](catalog-model.md)), so an ordinary restore has nothing to infer. What remains is the
restore for which too few logs survive. It promises only to delete nothing, and to give no number twice.

Since then, lost+found has become [holdings](one-way-to-keep-a-file.md) in place of a directory.

## Options

Only the chosen ones were built. The others were dropped on the reasoning given.

| Question | Option | Why, or why not |
|---|---|---|
| Unknown files | Adopt those that look committed | That is the old fault. |
| | Leave them in place, with a catalog key for each owner | The next restore loses the keys, and a disk that was away is not covered. |
| | Go by the files' times | It trusts clocks, and later drops of old versions would never free space. |
| | **Move them to `lost+found`, and mark the disk as sorted** | The state is on the disk that it describes. No node waits for another, and `rm` frees the space. |
| Bringing back | Commit a record that points at the old files | It breaks the collector's one rule, that a dead owner's unneeded file is never needed again. |
| | **Copy them under a new owner** | It costs a copy, and reuses the code that moves rows. |
| Version numbers | Skip those seen in manifests | It misses versions that were made and collected, and nodes that are down. |
| | **Jump to the clock** | Keys have 12 digits. Seconds could be overtaken by a busy name, and milliseconds since 1970 need 13, so they count from 2026. |
| Unfinished jobs | Run them again | Some had been cancelled, and some had committed. |
| | **Fail them, and say why** | Their keys still return them. |

## What was not obvious

- Writers that are live in the backup must be ended before any file is judged. Otherwise the batches that an ingest wrote after the backup
  are spared by the sorting, and deleted as rubbish when the writer's term ends. Every node does this before it serves, guarded by one key.
- A second restore may use a newer backup, which needs files that the first set aside. So sorting moves files both ways, and reads look in both places.
- A version that moved after the backup points to a manifest that has gone, so nobody can tell which of its owner's files it needs. That
  owner stays unsorted, and the collector sets its files aside instead of deleting them. Stopping the whole collector would have let one such version fill the disks.
- A recording in the backup's trash may have been brought back since, so its 7 days start again.

## Limits

A segment that is in two directories counts as sorted if either is. Batches of an ingest that never closed are kept, but no command reads them.
