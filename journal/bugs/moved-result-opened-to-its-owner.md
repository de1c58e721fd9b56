# A result that was moved to another cluster let in an owner who had been kept out

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** Bob had left the project of his result's recording. An administrator loaded its dump in another cluster, where he read and published it.
- **Cause.** The first fix for [a namesake's embargo](loaded-result-belonged-to-a-namesake.md) gave every embargo to the load's owner. It was never released.
- **Fix.** Only the dumped owner's go to the new one. The rest have no owner, so only their projects and administrators read.
- **Test.** `TestAResultFromAnotherClusterIsItsOwnersInEveryVersion`.
