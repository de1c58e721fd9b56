# An older command's backup said to try again

- **Found by.** A model tester who wrote none of the code (bug 266).
- **How it showed.** It saved nothing, with "the node broke off the backup".
- **Cause.** It checks a backup by reading it, and reported a format or migration that it did not know as a broken transfer.
- **Fix.** The present command says that it is older than the cluster, and states its release. A node refuses a command that states none, and says to upgrade it.
- **Wrong guesses, and paths not taken.** No form of backup passes the older command's check and is still refused by its restore: they share one reader.
- **Cost.** An older Go program that saves a backup without checking it is refused too, since a node can't tell it from the command.
- **Test.** `TestOnlyAnOlderCommandIsRefusedWhatItWouldGetWrong`.

## It can after all

A refusal still stopped a nightly backup at the upgrade, and the claim above was wrong. The check and the restore share a reader, but only the restore compares the cluster's ID.

- **Fix.** An earlier command gets a backup whose first line has format 1 and another cluster's name, with the true line inside it. Its migrations' keys have another prefix. Every earlier release saves that,
  and refuses to restore it, with words that say to use the later release. The present reader undoes both. The present command also saves a backup with migrations that it does not know, so the next upgrade needs no such form.
- **Cost.** A second form of backup, of about 20 lines.
- **Tests.** `TestAnEarlierCommandSavesABackupThatOnlyThisReleaseRestores`.
  All four earlier commands also saved a backup of an upgraded cluster. 0.4.0.dev0 refused to restore its own, and this release restored it with every log deleted.
