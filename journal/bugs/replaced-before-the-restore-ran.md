# A node that was replaced between `restore --without` and the start was refused (fixed in part)

This fix has since been [replaced](../given-up-nodes.md).

- **Found by.** A model tester, as a lead. The model that fixed it showed it on real processes.
- **How it showed.** `catalog restore --accept-loss --without 3`, then `cluster replace 3`, then a start of all four. Node 3 ended at once, and said to copy its directory again, which changed nothing.
- **Cause.** With the catalog down, `replace` adds one to the last generation in the cluster's directory. The restore withdraws far more than that, and had told nobody.
- **Fix.** A restore that is shown the cluster's directory, by `--dir` or `--cluster`, notes there the generation that it will leave good. A node that is remade gets a later one.
  The note withdraws nothing, since the catalog may yet recover without loss, and the old machine return.
- **Still open: a restore that is not shown the directory**, or can't write to it. It says to replace only once the cluster serves, and the refused node names the remedy, which is to replace it again.
  The two commands then share no file and reach no node, so only clocks could say which came first.
- **Not chosen.** Dating every certificate that is made while the catalog is down. The machine with the cluster's directory has no other clock to check its own by. If that were fast,
  a later restore would leave the certificate good, which is worse than refusing a sound one.
- **Nor these.** Letting in a certificate whose node says that it has never joined: the machine that was given up can say the same. Refusing `--without` unless the directory is shown: that has the cluster's keys,
  and so belongs on no node, and the earlier release's steps would stop working. Refusing `replace` while no node answers: the command can't tell this restore from a stopped cluster of three that has lost a node, which needs it.
- **Cost.** `restore --without` writes `cluster.json`, and waits for any other command that holds the directory.
- **Tests.** `TestANodeIsReplacedBetweenARestoreAndTheStart`. `TestANodeIsReplacedBeforeTheStartOfARestoreThatWasNotShownTheDirectory` is expected to fail.

## Why it stays open

A later reading found no sound fix, and built none. Unless the restore is shown the directory, "replace, then restore" and "restore, then replace" leave the same files but for their times.
The first must withdraw the new certificate, since its machine is the one that is given up, and the second must keep it. So only the clocks of two stopped machines could decide, and a wrong one would let that machine back in.

A third reading tried the suggestion to accept a certificate that was issued after the restore's order. That is the rule which [was removed](../given-up-nodes.md), since a slow clock let a given-up machine back in.
A token that the order prints, for `cluster replace` to take, would be sound. But it is one more step, like the one that it would save, and every threshold would need its exception.
