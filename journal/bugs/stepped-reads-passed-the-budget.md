# The lists of stepped reads were outside the budget

- **Found by.** A model tester who wrote none of the code (bug 320).
- **How it showed.** 64 calls that read 32 MiB with `stride=64&run=1` took a node past 2,100 MiB.
- **Cause.** Both ends of a read list its runs, at about 100 bytes for each sample here, and only the samples were reserved.
- **Fix.** A node lists at most 262,144 runs at once for users' reads, and as many for those that it serves. Reads of up to 1,024 runs, and those of jobs, never wait.
- **Cost.** A node has at most 64 pieces of 4,096 streams in flight for its users.
- **Test.** `TestAReadOfManyRunsWaitsForRoomAtBothEnds`.
