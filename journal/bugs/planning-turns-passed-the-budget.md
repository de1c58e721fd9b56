# Folds of millions of turns were all planned at once

- **Found by.** A model tester who wrote none of the code (bug 319).
- **How it showed.** Twenty folds with `--turns 1`, each near the limit, took a node past 2,500 MiB in under 2 s.
- **Cause.** Planning lists every sub-integration's edge, but only DMs and channels counted towards a node's turns for planning.
- **Fix.** Sub-integrations count too, and the largest folds are planned one at a time.
- **Cost.** A period from predictions is not known that early, so most such folds with `--turns` are planned one at a time on each node.
- **Test.** `TestFoldsOfMillionsOfTurnsArePlannedOneAtATime`.
