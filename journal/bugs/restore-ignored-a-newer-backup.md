# A restore recovered from logs that its backup showed to be old

Found by a model tester that had written none of the code.

**How it showed.** Every system disk was put back from an image, with the logs. A restore of a later backup "lost nothing": it used the old logs, and the files since were deleted.

**Cause.** The backup's revision was compared with a log's only once there were too few logs.

**Fix.** `catalog restore` leaves that revision in `reached.json`, with or without `--accept-loss`, until the catalog runs. The node tells it to those that it greets, and every founder checks its log against it.
If that is older, the nodes say so and wait, or with `--accept-loss` start from the backup.

**Cost.** A small file, and fields in the greeting.

**Test.** `TestLogsOlderThanTheBackupAreNotRecoveredFrom`.
