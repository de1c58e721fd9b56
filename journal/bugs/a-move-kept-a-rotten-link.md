# A move kept a link that was known to be rotten

- **Found by.** A model tester who wrote none of the code (bug 171).
- **How it showed.** Files rotted during a slow `redistribute`. Afterwards status was clear, while `survives` was 0.
- **Cause.** Reports on files that no holding listed were dropped, though their owner was about to commit them. Status also read only the marks of hurt versions, and not the reports.
- **Fix.** Such a report stays while its owner lives. Status goes by the same list as `maintain` and `remove`.
- **Cost.** A read of the catalog at each tick for each such owner.
- **Test.** `TestALinkThatRotsBeforeItsMoveCommitsIsShownAndMended`.
