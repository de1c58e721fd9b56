# A replay that differed deleted the first spool, and sound zeros counted as damage

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The first version could not be finished. After a reboot, a DADA header's padding stopped a whole spool.
- **Cause.** Only the bytes that the old spool still had were compared. Without checksums, any page of zeros was suspect.
- **Fix.** A replay's batches are compared with the version's checksums, in order, and one that differs keeps both spools. Checksums vouch for zeros. In a spool of 0.5.0, suspect zeros are a gap, and padding is harmless.
- **Tests.** `TestASpoolOfSeveralBatches/outlasts_a_replay_that_differs_*`, `TestZerosAreDoubtedOnlyInASpoolWithoutChecksumsAfterARestart`.
