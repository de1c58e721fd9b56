# The next scan was lost on a full spool disk

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** It began before the last was closed, was refused, and had no spool.
- **Cause.** An open version was taken for a lasting refusal, and scans saw each other only through directories.
- **Fix.** An open version is a wait, which lasts for as long as any byte is only in memory. A scan with no directory holds a lock on one byte of the credentials' directory, which needs no room, and later scans wait for that.
- **Wrong guesses.** Waiting for the open version seemed enough. In an outage none is open, and the waiting scans raced.
- **Tests.** `TestPipedScansKeepTheirOrder/with_no_disk_to_spool_on`, `TestOnlyALastingRefusalParksASpool`.
