# The margins counted twice what lost+found shares with a version

- **Found by.** A model tester, from reading. It was a known issue.
- **How it showed.** After a restore, `cluster status` gave nearly twice a recording's bytes.
- **Cause.** The margins add up groups, and a file has a name in a group for each holding that links it.
- **Fix.** After a restore with loss, each node finds lost+found's files that have another name on the same disk, and leaves them out (`maintain/foundshared.go`).
- **Cost.** That walk, whenever a node's groups have changed, for at most a fiftieth of the time. Until it ends the figure is the old one. A file still counts twice if the node that counts it has only lost+found's name.
- **Not chosen.** Totals in the segment's index. They would be exact at once, but would cost every cluster a lookup for each label, and the index can't tell whose a name is.
- **Test.** `TestTheMarginsCountOnceWhatLostAndFoundShares`.

## The figure was still wrong until the walk ended

- **How it showed.** Asked four times a tick, the status gave 12.6 MB for a recording of 9.4 MB after a restore.
- **Fix.** Each segment counts the changes to files that have several names. A walk holds only for the count at which it began, and only with digests that were taken after it.
  While lost+found has files and some node's walk does not hold, the status leaves the figures out and says so (`margins_unknown`), and the metric `margin_bytes` is absent.
  A node walks only once its links have been still for a round of the collector, so that the others have deleted the same names.
- **Not chosen.** Calling a walk stale when any group's digest changes. That needs no counter, but every ingest and job would then hide the figures until the purge.
- **Left.** A node that collects more than a round later than the others can still count a freed version beside lost+found's name. Ruling that out would take the catalog's word for every group at each status.
  A seal makes links, so it hides the figures while it runs, if lost+found has files.
- **Test.** `TestTheMarginsAreNeverShownWithSharedFilesCountedTwice`.
