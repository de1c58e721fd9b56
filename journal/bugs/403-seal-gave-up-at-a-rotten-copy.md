# A seal gave up at a rotten copy

- **Found by** a model tester who wrote none of the code (bug 403). `chirpdb seal` failed with "no copy can be read", while every row could be read.
- **Cause.** The seal linked the rotten file, and each retry took the existing link for success.
- **Fix.** If a stripe's data can't be read or fails its sum, `replaceBadData` copies the bad members afresh, and the parity is made again. Refusing to link a rotten file was not enough, since the rot may be unknown until then.
- **Cost.** None.
- **Tests.** `TestASealReplacesTheBadCopiesThatItHasLinked`.
