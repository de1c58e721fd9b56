# A spool's disk that failed ended the scan

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The command exited and broke the pipe, with the cluster healthy.
- **Cause.** Bytes that had been written and not yet read back were only on that disk, and a failed read counted as a refusal.
- **Fix.** The latest 128 MiB and the first 16 MiB stay in memory. Older bytes that can't be read for 3 s become a gap.
- **Cost.** Up to about 180 MiB more memory while a command is behind.
- **Tests.** `TestADiskThatFailsTakesNothingThatWasJustWritten`, `TestDamagedAndMissingBytesAreLostAndTheirPartsAreKept`.
