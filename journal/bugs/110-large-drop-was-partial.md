# A crash left one large DROP half done

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With its node killed, 25 of 100 versions were purged.
- **Cause.** A lone drop ran as several transactions, with nothing to finish them.
- **Fix.** Such a drop is staged unseen, and then decided by one commit. `largedrop.go` has the steps.
- **Cost.** See [the entry on the second design](large-drop-holds-up-listings.md). The first had listings wait.
- **Test.** `TestDropsTooLargeForOneTransactionAreAllOrNone` in `internal/storage/store`. It resumes from every commit of such a drop.
- **What else was tried.** One larger transaction can't do: 10,000 versions take 70,000 changes, and the catalog allows 8,192.
