# A stalled disk or terminal blocked a scan

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The pipe took nothing for 20 s, or nothing was sent until the terminal went on.
- **Cause.** `splice` holds the pipe's lock while it writes, and notes were written by the goroutines that take and send.
- **Fix.** The pipe is copied with `tee`, and other goroutines use the disk. One that takes over 2 s is not waited for until it has caught up. Notes go through `logsink`.
- **Cost.** The recorder is still blocked for those 2 s, which is the price of losing nothing to a kill on a disk that is merely busy.
- **Tests.** `TestADiskThatStallsBlocksNeitherThePipeNorItsReader`, `TestAByteLeavesThePipeOnlyOnceItIsOnDisk`, `TestAPipeIsReadToItsEnd/though_its_log_is_stalled`.
