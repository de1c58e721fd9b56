# Anyone could read a dropped recording that somebody else had open

- **Found by.** A model tester who wrote none of the code (bug 297).
- **How it showed.** A user who held nothing read a dropped public recording with `held=true`, while its owner exported a join of it.
- **Cause.** Any pin served as a hold.
- **Fix.** A pin names its user, and `held` looks only for the caller's.
- **Cost.** A node writes a pin for each user who has a version open, where it wrote one for all.
- **Tried or left.** A token for each hold would have shut out earlier clients.
- **Test.** `TestOnlyItsHolderReadsADroppedVersion`.
