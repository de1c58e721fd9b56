# The room kept for recordings took loaded results, and refused copied recordings

**Found by** a model tester that had written none of the code.

**How it showed.** With the disks down to that 5%, `load` stored a result, and `undrop --into` of a recording failed.

**Cause.** The class of the I/O stood for the kind of the version.

**Fix.** Loads and copies take their class from the version.

**Cost.** A loaded result waits at the disks as a job's does.

**Tests.** `TestResultsLeaveTheRoomThatAnIngestHasYetToFill`. The tester's script fills the disks to 30 MiB, which [the catalog's own room](../../docs/storage.md) has put out of reach. Filled to 115 MiB, where a job is refused and an ingest is not, it passes.
