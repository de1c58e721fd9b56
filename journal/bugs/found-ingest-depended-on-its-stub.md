# A version in lost+found lost rows when its listed part was purged

**Found by** a model tester that had written none of the code. A pipe was open at the backup, and ended later. Purging the open ingest after the restore, to free its name, took rows from the whole version in `lost+found`.

**Cause.** The two shared the first batches, which the sorter left with the listed one.

**Fix.** The sorter links all of an open ingest's files into `lost+found`. That also keeps the lost batches of an ingest that is resumed before a segment is sorted, which were taken for its rubbish.

**Cost.** Those files hold their space until `lost+found` is deleted. An append still shares its base's files, as the manual says.

**Test.** `TestAnIngestThatEndedInTheLostHistoryOutlastsItsListedPart`.
