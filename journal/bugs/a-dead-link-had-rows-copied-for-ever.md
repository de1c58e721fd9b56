# A dead link had a job copy its rows for ever

- **Found by.** A model tester who wrote none of the code (bug 312).
- **How it showed.** With the link dead between a driver and the only node of another rack, a finished job wrote 646 MiB there for a result of 48 MiB, and never committed.
- **Cause.** The driver forgot each copy on a node that it could not reach. The holder, which could, chose that node again for its rack. The loop had no error, so the driver neither resigned nor gave up.
- **Fix.** `AddSecondCopies` rules out the nodes that its caller can't reach. If no other will do, that is an error, and the driver resigns.
- **Wrong guesses, and paths not taken.** Keeping the copies on any node that the catalog calls live would put off the repair after every crash until its lease had run out.
- **Cost.** Such a result may have both copies in one rack until it is repaired.
- **Test.** `TestRowsAreNotCopiedToANodeThatTheDriverCannotReach` checks the order that the holder gets. Only the tester's script has a real dead link.
