# A spare was freed while the earlier rows' stripes lacked files

- **Found by.** A model tester who wrote none of the code (bug 172).
- **How it showed.** With the first version purged and a node down, `seal --free-spare` deleted the copies of all the rows.
- **Cause.** Only the version's own holding was surveyed, but its spare kept its parents' copies too. A purge released a spare with no survey at all.
- **Fix.** All of a version's files are surveyed before its spare goes. A purge that would free the spare of stripes which an append has leaves that to the janitor, which surveys first.
- **Cost.** The janitor looks up every file of a version for each spare, so a chain of n appends costs n such surveys. One `seal` command looks at each holding once. A purged version's record stays until its spare has gone.
- **Tried or left.** Spares could have moved from records to holdings. Keeping the record for as long as it has a spare gives the same, with no second kind of key.
- **Test.** `TestAnAppendKeepsItsSpareWhileTheEarlierRowsLackAFile`, `TestAPurgeLeavesTheSpareOfStripesThatAnAppendHasUntilTheyAreWhole`.
