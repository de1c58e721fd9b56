# Results from lost+found counted against no quota

- **Found by.** A model tester who wrote none of the code (bug 308).
- **How it showed.** A user held 1.6 MB of a quota of 1.
- **Cause.** They were exempt, as are the results of 0.2.0.
- **Fix.** They count, but are never refused. The migration `charges` does the same for stored results.
- **Test.** `TestAQuotaCountsAllOfItsUsersResults`.
