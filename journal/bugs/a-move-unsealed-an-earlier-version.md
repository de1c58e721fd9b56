# A move or a rebase gave proven rows two copies

- **Found by.** A model tester who wrote none of the code (bug 174).
- **How it showed.** `redistribute` of an append that had yet to follow a seal unsealed the version before it. Another tester then found that a rebase did so to the rows of a purged append.
- **Cause.** The code for all the rows came from one version's record.
- **Fix.** A move takes the safest code in the chain, and a rebase that of any holding beyond its base. Every mover refuses to give a row less parity, unless it is placed by hand or the nodes in use have no room for its code.
- **Cost.** An unsealed append is sealed when it moves with sealed rows.
- **Tried or left.** The first fix still asked the record in `rebase`, and so missed holdings whose versions had been purged.
- **Test.** `TestMovingAnAppendThatIsBehindLeavesItsBaseSealed`, `TestARebaseLeavesTheRowsOfAPurgedAppendInStripes`.
