# A restore stranded an append that had since been sealed

- **Found by.** A model tester who wrote none of the code (bug 215).
- **How it showed.** After a restore with loss, an append that was open at the backup could not be read, resumed or closed.
- **Cause.** Its pages and its base's had been freed with the spare, and only closed versions took up their stripes from lost+found.
- **Fix.** It is rebased, with the rows of its own lost pages taken from what it closed as. They must have the checksum that its holding records.
- **Cost.** Those rows get two copies until it is sealed again.
- **Tried or left.** Rebasing alone passed the testers' scripts, but not an append long enough to have pages of its own.
- **Test.** `TestAnAppendThatWasSealedAfterTheBackupCanBeResumed`, `TestAnOpenAppendToStripesTakesUpItsOwnRowsAfterARestore`.
