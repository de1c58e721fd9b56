# A slow founder was chosen again and again

- **Found by.** A model tester who wrote none of the code (bug 207).
- **How it showed.** One node of three took 0.6 s for a sync. After a power cut nothing was served.
- **Cause.** [The fixed 5 s](slow-syncs-ended-every-recovery.md), and only the node with the latest log could found.
- **Fix.** A promise says how long it took to save. A node that took over an election timeout, and ten times as long as another, is unfit, and [lends its log](full-disk-blocked-a-recovery.md).
- **Cost.** It serves after 16 s. If the slow node is needed for a majority, 91 s.
- **Other options and wrong guesses.** With lending alone it took 85 s, since the slow founder first used up its minute.
- **Tests.** `TestARecoveryDoesNotWaitForOneSlowNodeToFoundIt`.
