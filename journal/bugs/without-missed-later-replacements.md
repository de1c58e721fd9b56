# --without left a later replacement its certificate

Orders are [no longer dated](../given-up-nodes.md).

- **Found by.** A model tester that had written none of the code, as a lead from reading.
- **How it showed.** A node was replaced after the backup, every roster was lost, and a restore gave the node up. The new machine's certificate stayed good.
  If the restore had no record of the node at all, `cluster add` gave its number again with a certificate that was already withdrawn.
- **Cause.** The restore withdrew only the generation that it knew of. A new node always began at generation 0.
- **First fix.** It withdrew 16 generations, from the latest in the backup, the roster or the cluster's directory. A node that is added or replaced gets a generation that the roster accepts.
  That missed a machine 16 generations on. A second restore of one backup reached that at once, since the machine that followed the first had generation 17.
- **Fix.** The restore leaps to a generation that it takes from the time of the order, one for each second, as it does for incarnations and segments' numbers. No record is needed to be beyond every earlier certificate.
  If the ordering node's clock is over a minute from the median, or the order is dated in the future, the median dates it. The 16 remain for a known generation that is ahead of the clocks.
- **Why it was not chosen at first.** Users' `ca.pem` listed each withdrawn generation. A certificate's name now has a label for each bit of its generation, so at most 31 domains exclude all that are earlier.
  A dated generation also shows that the node has given up its first name, so pgx refuses a machine that was given up even before it is replaced.
- **Cost.** A node that was given up has a generation of tens of millions. About 1.5 kB of `ca.pem` for each.
- **A slow clock that is put right before the start** makes an order look old, so it missed a machine that followed an earlier restore. An order that was not shown the cluster's directory is now dated by the start.
  One that was keeps its date, since a node may have been replaced on the strength of it, and the directory has that machine's generation. `TestAnOrderThatTheDirectoryWasNotToldOfIsDatedByTheStart` shows the first.
- **Tried and undone, for such a clock and an old copy of the directory.** Each segment has the time of the last restore, in the name of its `sorted-` file. If the clock read earlier than that, the order leapt past that restore's generation instead.
  A tester showed that one restore under a fast clock then made later orders, under right clocks, share a generation, so that a machine which was given up went on serving. Nothing tells which of the two clocks was wrong.
- **Not chosen.** Noting when the machine booted, and dating the order by the start if that has changed. It would catch every clock that is put right, but a plain reboot would then refuse a node that was replaced before the start.
  Asking every node for its segments' time at the start would list each directory once more at every start, since a node can't know that another has an order.
- **Still open: such a clock, and an old copy of the directory.** Withdrawals are a threshold, so no later date can spare a replacement that was made before the start. `TestAnOrderFromASlowClockAndAnOldDirectoryWithdrawsEveryCertificate` is expected to fail.
- **Tests.** `TestGivingUpANodeWithdrawsTheMachinesThatReplacedIt`, `TestANumberThatIsGivenAgainHasANewCertificate`, `TestGivingUpANodeWithdrawsAMachineManyGenerationsOn`, `TestGivingUpANodeAgainWithdrawsTheMachineThatReplacedIt`,
  `TestARestoreWithdrawsCertificatesByItsDateUnlessItsClockIsWrong`, `TestAFewExclusionsCoverEveryEarlierGeneration`.
- **Tests that changed.** `TestARestorePrefersALaterBackupAndGivesUpNodes` expects the order's date where it expected 16, and so gives the order the directory's generations.
  `TestARestoreGoesByTheBackupForCertificatesAndAnAdministrator` has a generation that is ahead of the clock, so that the backup still decides.
