# A checkpoint's vanished files went unnoticed

- **Found by.** A model tester who wrote none of the code (bug 315).
- **How it showed.** Saved files were deleted from a running node. After 30 s some still had one copy, and status was clear. A second loss then restarted the job.
- **Cause.** Nothing reads a checkpoint until it is needed, and the driver no longer surveyed it.
- **Fix.** The driver surveys its saved files by name every 5 s, or for a twentieth of its time if that is less. Each node mends what it finds missing.
- **Wrong guesses, and paths not taken.** A survey after each section would leave a long section unwatched, and take the square of the sections' number.
- **Cost.** One more read of the catalog every 5 s for each running job, and a `stat` of each saved file.
- **Test.** `TestSavedProgressIsMendedThoughNothingReadsIt`.
