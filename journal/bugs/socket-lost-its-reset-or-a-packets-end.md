# A socket's reset was taken for its end, and packets were cut

- **Found by.** A model tester who wrote none of the code, in the rebuilt spool.
- **How it showed.** A connection that was reset gave success. One frame in each MiB lost its end.
- **Cause.** A peek consumed the error, and the read after it found the end. A packet was read into what was left of a page.
- **Fix.** The error is returned, and each packet is read whole.
- **Tests.** `TestASocketLosesNoPacketsEndAndHidesNoReset`.
