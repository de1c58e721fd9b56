# A rotten cluster ID spoilt backups

- **Found by.** A model tester who wrote none of the code (bug 213).
- **How it showed.** One bit of the ID changed in a node's `node.json`. It served, and its backups were refused as another cluster's.
- **Cause.** Nothing checked the ID.
- **Fix.** A node refuses to start unless the ID is the one in the name of its certificate's issuer, and gives the right one.
- **Cost.** Backups that were already mislabelled are still refused.
- **Other options and wrong guesses.** A checksum of the file would miss every existing one.
- **Tests.** `TestANodeWhoseClusterIDHasRottedIsRefused`.
