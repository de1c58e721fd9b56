# A failed disk and a pause restarted a job from zero

- **Found by.** A model tester who wrote none of the code (bug 313).
- **How it showed.** A disk failed in mid-job. When another node later paused for 4 s, the whole job began again.
- **Cause.** The driver watched nodes and not disks, so uncommitted rows kept one copy. Any piece that was then found without a copy was reported as corrupt, which meant a failed self-check.
- **Fix.** Copies on a failed disk are made again at once. A piece that has none left, whether a copy or a commit finds it, has just its task run again. The driver remembers which copies are gone, since workers go on listing them. Only the loss of an earlier section's rows needs a new run.
- **Cost.** None without a fault.
- **Test.** `TestUncommittedRowsOnAFailedDiskAreCopiedAgain`, `TestRowsThatLoseBothCopiesCostOnlyTheirTask`.
