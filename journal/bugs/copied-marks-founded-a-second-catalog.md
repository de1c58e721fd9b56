# Copied marks founded a second catalog

- **Found by.** A model tester who wrote none of the code (bug 203).
- **How it showed.** Three nodes of four were set up again from their first images while the fourth was off. A SQL client was told that there were no signals.
- **Cause.** The mark alone gave the right to found, and two silent nodes were taken to agree.
- **Fix.** Founding needs every founder and the last twelve nodes to answer, and leave from an administrator. Any call with the first credential or the cluster's keys gives that, if it names no origin, and waits up to 5 s for the result. So the documented steps still work, and the first `cluster status` shows a serving cluster. `catalog create` does without two nodes, and is refused from a directory that has known a catalog.
- **Cost.** A first start with a dead node needs that command. A SQL connection can't be a new cluster's first call, though `cluster url` can. Greetings carry the leave.
- **Other options and wrong guesses.** A separate founding command for every cluster would close the last gap, and break every script that follows the last release's manual. **That gap is open:** if all the nodes are reinstalled with their disks away, and the administrator calls by plain HTTP or from an unused directory, every input equals that of a true first start. [No log is then lost](second-catalog-replaced-the-first.md). A mark tied to a machine or a time fails as well, since a true start also uses a copy, at any later date.
- **Tests.** `TestMarksAloneFoundNoCatalog`, `TestNeitherAPausedNodeNorAUserTakesASecondCatalogForTheFirst`. `TestAnUnusedSecondCatalogGivesWayToTheFirst` ends with the gap as an expected failure.

## Only in the first hour

- **Fix.** The one input that can differ is the cluster's age. A call is now leave only within an hour of `cluster init`, by the clock of some founder that has not been replaced. Later it takes `catalog create`, which the error names. `cluster start` gives that order itself.
- **Cost.** A first start over an hour after `cluster init` needs that command.
- **Still open** within that hour, when the inputs are still those of a true first start. Only refusing every first call would close it, and that breaks each script that follows the released manual. Setting `justMadeFor` to 0 does so.
- **Tests.** `founding.pml` fails with `ANY_CALL` or `ALL_REPLACED`. `TestNoCallFoundsACatalogOnOldImages`, and `TestMarksAloneFoundNoCatalog`.
