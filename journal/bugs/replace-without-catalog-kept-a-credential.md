# A replacement without the catalog could leave the old credential good

- **Found by.** A model tester that had written none of the code.
- **How it showed.** After the second such `cluster replace` of a node, or one from an old copy of the cluster's directory, the replaced machine still joined and served. After any, users' `ca.pem` still vouched for it.
- **Cause.** [That replacement](lost-machine-could-not-be-replaced.md) took the directory's generation plus one and did not save it, in case the new machine never started. So two certificates could have one generation.
- **Fix.** It saves the generation as `remade`, before the certificate exists, and rewrites users' files. Other nodes' directories still follow the catalog, so nodes never disagree about an old machine that returns.
  It also asks the running nodes, and goes past any generation that two of them know. With an old copy and nobody to ask it can still repeat one. So the catalog keeps the serial number of the first certificate
  of each later generation to join, and another is refused as it joins, with the advice to replace the node again.
- **Cost.** One optional field in `cluster.json`, one key in the catalog for each replacement, and one read as a replaced node starts. If the old machine returns instead of the new, users with the new files refuse it.
- **Limit.** A generation is guarded from the first time that its node joins under this release.
- **Tests.** `TestEachDirectoryMadeWithoutTheCatalogHasANewGeneration`, `TestAnOldCopyOfTheDirectoryLeavesNoReplacedCredentialGood`.
