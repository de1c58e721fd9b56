# An older command's backup said to try again

- **Found by.** A model tester who wrote none of the code (bug 266).
- **How it showed.** It saved nothing, with "the node broke off the backup".
- **Cause.** It checks a backup by reading it, and reported a format or migration that it did not know as a broken transfer.
- **Fix.** The present command says that it is older than the cluster, and states its release. A node refuses a command that states none, and says to upgrade it.
- **Wrong guesses, and paths not taken.** No form of backup passes the older command's check and is still refused by its restore: they share one reader.
- **Cost.** An older Go program that saves a backup without checking it is refused too, since a node can't tell it from the command.
- **Test.** `TestOnlyAnOlderCommandIsRefusedWhatItWouldGetWrong`.
