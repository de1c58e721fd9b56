# A dropped result lent its label

- **Found by.** `TestResultsUnderOtherNames`, which failed now and then.
- **How it showed.** An owner's `drop --label` also deleted an administrator's result under her name.
- **Cause.** A label stays with whoever first used it under a name. The search for that user read every record of the name, and a dropped version keeps its record until the janitor has freed its files.
- **Fix.** Dropped versions are passed over. The records are read as a decided large drop leaves them, which the plain walk did not do.
- **Stored data.** A result that got the wrong user can't be told from a remake, so it stays the owner's.
- **Test.** `TestADroppedResultDoesNotLendItsLabel` drops before the commit, and while it is paused. Both failed every time.
