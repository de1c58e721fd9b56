# A late mount and a reinstall rolled the catalog back

- **Found by.** A model tester who wrote none of the code (bug 199).
- **How it showed.** Each node's only segment disk was mounted just after it started. When the system disks were later reinstalled, the catalog recovered from the logs of before the reboots, with no error.
- **Cause.** A member that had left its disk never went back. The old log there was missed when the others were cleared, and the floor that shows it to be old was only on the system disk.
- **Fix.** Homes have ranks. Once a second a node looks for a better one that works and has room, and its member rejoins there when the others have a majority without it. Members take turns, by the lock that changes of timeouts already used, and `cluster maintain` waits for a move. The floor is copied beside any log that was missed, so that a move which has to wait gives a refusal and not an old catalog. Status names a log that is out of place.
- **Cost.** One more rejoin. In a cluster of three or four, a crash of another node during it costs a recovery. Each node lists its homes once a second.
- **Other options and wrong guesses.** Deleting the old log at once would also prevent the rollback, but leaves `--accept-loss` nothing. Refusing to run on the system disk would cost a vote for every failed disk.
- **Tests.** `TestAMemberGoesBackToADiskThatIsMountedLate`, `TestAnOldLogOnALateDiskNeverStandsInForTheLatest`.
