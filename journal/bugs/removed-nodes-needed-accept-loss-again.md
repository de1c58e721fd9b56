# Nodes removed since a backup needed --accept-loss

- **Found by.** A model, as a known issue.
- **How it showed.** After a restore with loss, two such nodes could not be removed again without `--accept-loss`.
- **Cause.** The catalog could not tell them from two that had died with the only copies of unknown files. The restore knew, from the cluster's directory, and did not pass it on.
- **Fix.** The restore marks their records, by the rule by which it does not wait for them. The mark goes if the node ever joins. A removal does not wait for a marked node to be searched.
- **Cost.** One optional field in a node's record. A restore that is not shown the directory still can't know.
- **Other options and wrong guesses.** Restoring them as removed would be simpler, but the manual lets an administrator keep one.
- **Tests.** `TestTwoNodesThatWereRemovedSinceTheBackupAreRemovedAgain`.
