# An interrupted seal left an append on the old copies

- **Found by.** A model tester who wrote none of the code (bug 175).
- **How it showed.** After Ctrl-C the first version was sealed, and nothing had the second share its stripes.
- **Cause.** Each version has its own transaction, and the later ones were rebased only at the end.
- **Fix.** A move marks the name for the janitor before its first commit, and removes the mark when all have followed.
- **Cost.** Three small commits for each move or seal of a recording.
- **Tried or left.** The append's own rows stay in two copies until `seal` is run again. One transaction for all versions would not fit a long chain.
- **Test.** `TestTheAppendsFollowASealThatWasInterruptedBetweenVersions`.
