# A page of a listing was bounded by signals, not bytes

- **Found by.** A model tester who wrote none of the code (bug 316).
- **How it showed.** Eight users listed 1,000 results with headers of 60 KiB, and took a node with a budget of 256 MiB past 2,500.
- **Cause.** A page had 1,000 signals, each made whole with the header that the catalog keeps once.
- **Fix.** A page ends after 4 MiB of records, and is read from the catalog in parts that are sized by the records so far. Beyond 512 KiB it waits for one of the node's three turns for large requests (`priority.Allowance`). The node now peaks at 286 MiB.
- **Wrong guesses, and paths not taken.** Turns for all listings would have small ones wait behind large ones. The first 64 records are still read before their size is known, and a reply is sent outside its turn.
- **Cost.** A listing of over 63 signals takes one more call of the catalog.
- **Test.** `TestAPageOfAListingEndsByItsBytes`, `TestOnlyLargeRequestsTakeTurns`.
