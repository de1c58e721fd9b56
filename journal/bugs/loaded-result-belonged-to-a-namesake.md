# A loaded result's embargo belonged to a stranger

- **Found by.** A model tester who wrote none of the code (bug 291).
- **How it showed.** An administrator loaded another cluster's private result with `--owner ann2`. Whoever was `ann` there could read and publish it.
- **Cause.** The dump's embargoes kept their owners' names.
- **Fix.** In another cluster's dump, those of the dumped owner go to the load's owner, and [the rest to nobody](moved-result-opened-to-its-owner.md).
- **Tried or left.** Earlier loads are not mended, since nothing says whether the namesake is the same person. `info` names each embargo's owner.
- **Test.** `TestAResultFromAnotherClusterIsItsOwnersInEveryVersion`.
