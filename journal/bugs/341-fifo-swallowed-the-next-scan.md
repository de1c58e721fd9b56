# A FIFO swallowed the next scan

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The next scan opened the FIFO while the last command still held it, and was written to nobody.
- **Cause.** The file was closed only when the scan had been saved.
- **Fix.** The goroutine that empties the pipe closes it as soon as it sees the end, even if the spool is full.
- **Cost.** `client.Pipe` now closes its `File`.
- **Tests.** `TestAFIFOIsClosedAsSoonAsItsScanEnds`.
