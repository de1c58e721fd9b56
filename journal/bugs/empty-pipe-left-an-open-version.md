# A pipe with only a header left an open version

- **Found by.** A model tester that had written none of the code.
- **How it showed.** After such an `--append`, `close` refused the version, and it blocked appends and jobs until it was dropped.
- **Cause.** A file with no samples is refused when it is opened, but a pipe was not. Nor was an empty `FromBytes`, whose length of 0 passed for unknown.
- **Fix.** Opening a pipe waits for its first sample. Both are refused before the cluster is asked. An ingest that fails later still leaves its version open, and says so.
- **Cost.** A pipe's name is taken only once a sample has come.
- **Test.** `TestAPipeWithNoWholeSampleIsRefusedAtItsOpening`, and `TestAnAppendOfNoBytesOpensNothing` in `client`.
