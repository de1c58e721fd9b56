# A crash left one large DROP half done

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With its node killed, 25 of 100 versions were purged.
- **Cause.** A lone drop ran as several transactions, with nothing to finish them.
- **Fix.** Such a drop is checked whole, and then committed as one key. Its node makes it in parts, and so does the janitor. Until the key
  goes, listings, undrops and gifts wait, and so does any reply that a version is not found. `largedrop.go` has the steps.
- **Cost.** While one is under way, for seconds, listings and statements wait on every node. A listing takes one more read. A read that
  names a surviving version may still find it until the drop ends.
- **Test.** `TestDropsTooLargeForOneTransactionAreAllOrNone` in `internal/storage/store`. It resumes from every commit of such a drop.
- **What else was tried.** One larger transaction can't do: 10,000 versions take 70,000 changes, and the catalog allows 8,192.
