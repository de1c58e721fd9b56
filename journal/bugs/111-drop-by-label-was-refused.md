# The manual's DROP by label was refused above 586 results

- **Found by.** A model tester that had written none of the code.
- **How it showed.** 720 results did not fit one transaction.
- **Cause.** Several drops had to.
- **Fix.** As in [110](110-large-drop-was-partial.md).
- **Cost.** No more.
- **Test.** `TestDropsTooLargeForOneTransactionAreAllOrNone` in `internal/storage/store`. It resumes from every commit of such a drop.
