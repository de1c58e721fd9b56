# Which certificates a restore withdraws

## The problem

`restore --without 3` must shut out every machine that has been node 3, though all records of the latest may be lost. It withdrew those from before the *order*, so that one made between
the order and the start would stay good. An order is dated by one stopped machine's clock, and three rules guessed whether to believe that. A slow clock and an old copy of the cluster's
directory still left a machine in. By reading, so did a fast clock: a replacement made on its strength outlived every later restore.

## The options

| Option | Verdict |
|---|---|
| A new authority at each restore with loss | Exact, with no clock. But the restore then needs the cluster's keys, and every node and all sixty users need new files before anything works, in the middle of a disaster. Every restore of 0.3.0 would change, even those that give up no node. |
| A given-up number is retired for good | No clock either. But `cluster replace` would no longer follow a restore, and a second restore can give the new number again. |
| Spare one certificate, by a secret that the order and the directory share | Withdrawals are thresholds in the HTTP API, in both clients and in `ca.pem`. Each would need the exception. |
| Measure the order's age by the machine's time since boot | Mends the slow clock, but not the fast one, nor a reboot. A fourth rule. |
| Take the threshold from the restore's incarnation | That exceeds the backup's revision. After one restore under fast clocks, later ones from one backup would share a threshold. |
| **Withdraw all that was issued before the restore runs** | One rule, with no exception. The time is the median of the nodes that take part, which already numbers versions and segments. |

Only the last was built.

## A replacement before the start

Its certificate is now withdrawn too. Nothing sound tells it from one that was made just before the order, for the machine that is being given up. So:

- In a local cluster, `cluster start` has the keys. It replaces such a node again once the others serve, whether or not the restore was shown the directory.
- On separate machines, `cluster replace` refuses, and says to start the others first. It knows by a mark that the restore leaves in the directory, and that the next command to reach the catalog clears.
  The mark can't keep a catalog from starting, since the restore does not wait for that node.
- If the restore was not shown the directory, the two commands share no file and reach no node. The restore says when to replace, and a node that comes too early stops and names the remedy.

## A second look at sparing one successor

The aim was to allow 0.3.0's order of steps again, by a token that the order shares with the directory. None of these was built.

No threshold can do it. Take two restores from the same old disks and directory, the second under a clock that is slow by the time between them. Both make their successors from the same inputs,
so the second's generation is no likelier to be the higher. Yet it must stay good while the first's is withdrawn. So the successor needs an exception, or a new certificate after the start.

| Option | Why not |
|---|---|
| The order reserves a generation, at random or by its date | That is a threshold. One that is too high also outlives the next restore. |
| The certificate has the token, and the restore gives the token a generation | Sound, and one line in `Admit`. But the node has two identities for life. Generations travel in the catalog, backups, the directory, nodes' and users' settings and `ca.pem`, and any copy without the token shuts out a good node. A later restore from an older backup would do so, and so would 0.3.0's clients. Two replacements before the start need a further rule. |
| The successor signs its own certificate, with the authority's key sealed by the token | The key would leave the directory. Copies of two nodes' disks would yield it. |
| The order carries certificates for many later times, and the restore releases one | It takes one for each second, or the node must wait until its own is no longer ahead of the clocks. A withdrawn node would also need a way to fetch it. |

So the rule stays. Starting the others first delays nothing, since the restore does not wait for that node.

## What it costs

On separate machines, 0.3.0 allowed that replacement if the restore had `--cluster`. Two steps now change places.
If most of the restoring nodes' clocks are wrong, only the generations in the backup, the rosters and the directory count.

## Tests

`TestARestoreWithdrawsEveryCertificateFromBeforeItRuns`, `TestNoMachineOutlivesAHistoryOfRestores`, `TestGivingUpANodeAgainWithdrawsTheMachineThatReplacedIt`, `TestANodeIsReplacedBetweenARestoreAndTheStart`,
`TestNoCertificateIsMadeForAMachineThatARestoreWouldRefuse`.
