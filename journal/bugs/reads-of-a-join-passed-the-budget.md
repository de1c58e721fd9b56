# Reads of a large join swamped their node and the catalog

- **Found by.** A model tester who wrote none of the code (bug 317).
- **How it showed.** 400 small reads of a join of 256 members took a node to nearly 2,000 MiB, and almost all failed with "the catalog is unavailable".
- **Cause.** Each read made a call for each member, and kept each member's header. Nothing bounded how many did so at once.
- **Fix.** One call reads 32 members, whose headers are dropped. A join of over 32, counting nested ones, is opened in one of the node's turns for large requests.
- **Wrong guesses, and paths not taken.** Reading ahead would fetch all the members again after each one that needs another call. A cache of members, or one opening for several readers, could let a read miss a change of access.
- **Cost.** Each read still decodes every member's record.
- **Test.** `TestLargeJoinsAreOpenedInTurns`.
