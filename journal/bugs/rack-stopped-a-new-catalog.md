# A rack's loss stopped a new catalog

- **Found by.** A model tester who wrote none of the code (bug 217).
- **How it showed.** Nine nodes in three racks acknowledged a recording just after their first start, and then lost the rack with three seats.
- **Cause.** The founders are the lowest numbers, and seats spread only afterwards.
- **Fix.** A new node with a rack serves only once the seats have spread. It gives the other nodes 3 s to join, and the seats 30 s to move.
- **Cost.** A first start with racks is longer by those moves. The whole script takes 4 s.
- **Other options and wrong guesses.** Seating by rack at the founding would need every node's rack beforehand, and only eighteen are asked.
- **Tests.** `TestANewClusterServesOnlyOnceItsSeatsAreSpread`.
