# A statement had no snapshot, and housekeeping deleted new results

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Dropping whatever was in `versions` and not in `signals`, beside jobs, deleted the only version of 32 of 85 new
  results.
- **Cause.** Each view, and each page of one, was read at a new revision of the catalog.
- **Fix.** `catalog.ReadingAt` fixes the revision of every read under a context. A statement takes one at its first view. A node's copy of
  the log of embargoes may be newer, so a record whose embargo has changed since is given that of the log as it was. The map that fixed
  names' versions one by one has gone. Samples and permissions are still read live.
- **Cost.** One more read of the catalog for each statement. One that still reads the catalog after 5 to 10 minutes fails with 55000, as
  does one that asks for the samples of a version dropped since it began.
- **Test.** `TestSQL/one_revision` in `internal/server/sql`.
