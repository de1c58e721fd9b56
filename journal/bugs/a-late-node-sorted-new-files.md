# A node that started late after a restore put new files in lost+found

- **Found by** the simulation: `restore-with-loss,1,0,fail,read:migration,8` failed 6 runs of 24. Nothing was lost, but an extra file stayed until the purge.
- **Cause.** The fault keeps one node from serving for 8 s. It then took files, from repairs and from a new ingest, for a second before it first listed its owners to sort them.
  A holding that has changed since the restore may have been open at the backup, so the sorter kept its files in both places. A trace of each write and each `Preserve` showed that.
- **Fix.** A segment notes the files that are made between its mount and that first look. An owner that has no others is not sorted. With only that, 1 run of 48 still failed, on the note of an ingest that had just closed. So the collector also deletes such a file outright.
- **Not chosen.** Listing the owners before the node serves. That waits for the index, and so would delay the start by minutes on large disks.
- **Tests.** `TestOnlyOwnersWithFilesFromBeforeTheMountAreSorted`, and that case, which then passed 96 runs of 96.
