# A file with no start time was appended twice

- **Found by.** Two model testers who wrote none of the code.
- **How it showed.** After a move, a touch, a link, another `--header`, a drop of its version or a dump and load, it was appended again with success. As redirected input it was at every run.
- **Cause.** It was known only by a fingerprint of its path and time, which its own version kept.
- **Fix.** Before a version is opened, the client compares the file with each scan of the same length, by the checksums that the manifest has already, and refuses an equal one. A redirected file is read as a file.
- **Cost.** A new call, `GET /v1/scans`, which reads the manifest at each such append. A new scan that equals an earlier one needs `--start`.
- **Tests.** `TestAFileWithNoStartIsKnownAgainByItsSamples`.
