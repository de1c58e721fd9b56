# A wrong copy was served after `check`, and spread by repair

- **Found by** a model tester who wrote none of the code (bug 392). `check` found a copy with wrong rows under good page checksums. Nothing replaced it, and the next rebuild copied it.
- **Cause.** Only a stripe's file was noted as wrong, reads ignored that note, and a repair worked from labels that had no checksum.
- **Fix.** See [checksums from end to end](../checksums-from-end-to-end.md).
- **Cost.** A label is about 20 bytes longer.
- **Tests.** `TestAWrongCopyIsShunnedOnceFoundAndThenReplaced`, `TestTheScrubberFindsAWrongCopy` and `TestARebuildDoesNotSpreadAWrongLastCopy`.
