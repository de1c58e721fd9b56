# An amendment's page was taken for its recording's stripes

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** After a restore with loss, a recording that had been moved and amended stayed unreadable for a random time.
- **Cause.** Manifests in lost+found were matched by name and checksum, which an amendment shares.
- **Fix.** Joins and amendments are passed over.
- **Test.** `TestARestoredRecordingTakesNoAmendmentForItsStripes`.
