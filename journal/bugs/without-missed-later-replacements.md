# --without left a later replacement its certificate

- **Found by.** A model tester that had written none of the code, as a lead from reading.
- **How it showed.** A node was replaced after the backup, every roster was lost, and a restore gave the node up. The new machine's certificate stayed good.
  If the restore had no record of the node at all, `cluster add` gave its number again with a certificate that was already withdrawn.
- **Cause.** The restore withdrew only the generation that it knew of. A new node always began at generation 0.
- **Fix.** It withdraws 16 generations, from the latest in the backup, the roster or the cluster's directory. A node that is added or replaced gets a generation that the roster accepts.
- **Not chosen.** A leap by the clock, which would need no directory. Users' `ca.pem` lists each withdrawn generation.
- **Cost.** About 2 kB of `ca.pem` for each node given up.
- **Limit.** Without `--cluster`, a machine 16 generations on is missed until `cluster remove`, or `cluster replace` from a current directory. That takes 16 replacements, or a second restore of one backup that gives up the same node.
  It is a known issue, and `TestGivingUpANodeWithdrawsAMachineManyGenerationsOn` is expected to fail. A larger number would only move the limit.
- **Tests.** `TestGivingUpANodeWithdrawsTheMachinesThatReplacedIt`, `TestANumberThatIsGivenAgainHasANewCertificate`.
  `TestARestoreGoesByTheBackupForCertificatesAndAnAdministrator` and `TestARestorePrefersALaterBackupAndGivesUpNodes` expect generations 18 and 16 where they expected 3 and 1, which has had [an independent check](../changed-tests.md).
