# A disk was called drained while it held unconverted rows

- **Found by.** A model tester who wrote none of the code (bug 168).
- **How it showed.** With two nodes late for an upgrade, two other disks were drained and changed, and six of eight recordings lost rows.
- **Cause.** Only wrappers around some all-clears knew of unconverted versions, and the one for disks had none. It also began no epoch, so a batch in flight could still be committed to the disk.
- **Fix.** Unconverted versions are among the doubts from which every all-clear starts, and two wrappers have gone. A disk's all-clear begins an epoch, and looks again.
- **Cost.** One more read of the catalog for each roll call, and an epoch for each change of the roster while a drained disk stays in and status is asked.
- **Test.** `TestNoNodeIsGivenUpWhileAVersionIsUnconverted`, `TestABatchIsNotCommittedToADiskThatHasBeenDrained`.
