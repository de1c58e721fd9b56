# A lost machine could not be replaced while the catalog waited for it

**Found by** a model tester that had written none of the code. Three nodes, a power cut and one machine lost: the catalog needed all three, and `cluster replace` needed the catalog.

**Fix.** If the catalog is out of reach and the node does not answer, `cluster replace` makes its directory at the old address, with the next generation. The node registers that as it joins, which withdraws the old credential.

**Cost.** Until then the old credential is good, and the command says so.

**Test.** `TestALostMachineIsReplacedWhileTheCatalogWaitsForIt`.
