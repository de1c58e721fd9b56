# A cancel request was lost while the catalog was slow

- **Found by.** A model tester that had written none of the code.
- **How it showed.** During a cut of 2.5 s, a `DROP SIGNAL ... PURGE` that had been cancelled, and a job past its timeout, ran when the catalog came back.
- **Cause.** The check of the account came before the time limit began, and before the statement could be found by a cancel request.
- **Fix.** The check is a part of the statement. So is the commit of drops that were sent outside a transaction block, which had no time limit, cancellation or check.
- **Cost.** None.
- **Test.** `TestAStatementThatWaitsForTheCatalogCanBeStopped`.
