# A restored catalog was no rival

- **Found by.** A model tester who wrote none of the code, trying the fix for [a second catalog](second-catalog-replaced-the-first.md).
- **How it showed.** In a cluster that had once been restored with loss, a used second catalog gave way to the first with no error.
- **Cause.** Any restored catalog was taken for the successor of any that had never been restored.
- **Fix.** The roster has the time of its founding, and yields only to a later restore.
- **Cost.** One optional field in the roster. A second catalog that an earlier release founded has no time, and still gives way, its logs going to `lost+found`.
- **Tests.** `TestARestoreDisplacesOnlyACatalogThatWasFoundedBeforeIt`.
