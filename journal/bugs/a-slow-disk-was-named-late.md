# A slow disk was named late

- **Found by.** The simulation.
- **How it showed.** The simulation's `slow-disk` failed in 14 of 100 runs with one seed, and in 2 of 84 with the seed that `make test` runs.
- **Cause.** An operation that the page cache serves takes no time, yet counted as one. It diluted the round's mean, and put off the write that exercises an idle disk. The verdict goes by the least of three rounds.
- **Fix.** An operation counts in full only if it takes a millisecond. A disk with nothing under way is exercised every third round, whatever else it has done.
- **Cost.** A lightly used disk gets one small synced write every three rounds, as an idle one did.
- **Test.** `TestOperationsThatTakeNoTimeDoNotMakeASlowDiskLookQuick`, and that scenario.
