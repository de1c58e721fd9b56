# A change of --data-dir spoilt a first start

- **Found by.** A model tester who wrote none of the code (bug 212).
- **How it showed.** A new node was restarted with a forgotten `--data-dir`, or replaced, before the others were up. The cluster never started.
- **Cause.** The founder's mark was looked for only in the present directory, and a replacement had none.
- **Fix.** It is looked for in every home, present or former. A replacement keeps its mark if the directory has never seen a catalog.
- **Cost.** None.
- **Other options and wrong guesses.** Only one node may keep it. Otherwise replacing every machine, from a directory that had never been used, could found a second catalog. After two, run `cluster init` again.
- **Tests.** `TestANewNodeKeepsItsMarkUnderOtherOptions`, `TestOnlyOneNodeThatIsReplacedBeforeTheFirstStartStaysNew`. **Two replaced nodes still block the start**, which `TestANewClusterStartsAfterTwoNodesAreReplaced` shows as an expected failure.

## Two replaced nodes

Every node that is replaced before the first start now keeps its mark. In place of the limit of one, a mere call founds a catalog only if some founder has not been replaced. If all have, it takes `catalog create`.
`TestANewClusterStartsAfterTwoNodesAreReplaced` is now an ordinary check, beside `TestReplacedNodesAloneFoundACatalogOnlyByAnOrder`.
