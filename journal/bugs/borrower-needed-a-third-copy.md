# A borrower needed room for a third copy

- **Found by.** A model tester who wrote none of the code, trying the fix for [a full disk](full-disk-blocked-a-recovery.md).
- **How it showed.** With room for two and a half copies on the sound nodes, the full node still blocked the recovery.
- **Cause.** The founder copied the borrowed database, beside its own log.
- **Fix.** It checks the borrowed file's structure, and takes it over.
- **Cost.** Rot in that structure, which copying the records might have shed, fails the attempt.
- **Tests.** `TestABorrowedDatabaseIsNotCopiedAgain`, `TestAnotherNodeFoundsFromTheLogOfAFullOne`.
