# The whole simulation failed in twelve cases

`make sim` at 772ecfd5 took over two hours on seven cores, and twelve cases failed that the sample in `make test` never met. All were the product's fault, and no check was changed.
Five, in `split`, `two-losses` and `maintain-in-rebuild`, have [their own entry](repairs-stalled-after-one-fault.md). Of the seven here, only one had its cause in sealing.

| Case | Failed again | Cause |
|---|---|---|
| `seal-rebuild-and-remove,1,0,late,catalog:MemberRemove,2` | 0 of 40, and 1 of 90 over 30 seeds | [A removal ignored other nodes' doubts](#a-removal-ignored-other-nodes-doubts) |
| `seal-rebuild-and-remove,1,0,full,disk:remove,15` | 0 of 130, with its neighbours | The same, by its message |
| `seal-rot,65546,4` | 1 of several hundred | [Reports of damage were thrown away](#reports-of-damage-were-thrown-away) |
| `seal-restore,1,0,cut-caller,commit:table.live,1` | 10 of 40 | [A put arrived after its deletion](#a-put-arrived-after-its-deletion) |
| `seal-rebuild-and-append,1,0,cut-caller,call:process,27` | 0 of 40 | The same, by its fault and its key |
| `seal-found,1,0,fail,disk:open,8` | 3 of 40 | [A link was never indexed](#a-link-was-never-indexed) |
| `seal-and-remove,65541,4` | 1 of over 40 | [An outage was called invalid](#an-outage-was-called-invalid) |

A case that fails so seldom proves no fix by passing. Each cause has a test that always fails without its fix, most of them in `store/setback_test.go`.

## A removal ignored other nodes' doubts

Two homes of a stripe had come back empty, and a third node was removed before they were filled. In the run that was traced, it had no part in that stripe, so nothing was lost.
But `remove` is documented to wait until every row has two copies, and `Drained` asked only about the node's own groups.

| Option | Verdict |
|---|---|
| Have the check excuse files that the node never had | That weakens a promise, about a step that can't be undone. |
| Wait while any node is in doubt | A dead or flapping node that holds nothing would bar every removal. |
| **Wait while any file has a home in doubt** | Chosen. It is the question that status asks. A node that is stopped for maintenance now holds up a removal too. |

That was not enough: `seal-rebuild-and-remove,65536,4` then failed once. With a third home down, the group had moved on without its files, so no home was in doubt and the version was only marked as hurt.
A removal now waits for such a version too, unless what it lacks is lost for good.

Reading that code showed a way to lose rows. A lost node counted as rebuilt even when both of its heirs had since come back empty. Until the next census it could be removed, with the last copies.

## Reports of damage were thrown away

A file that could not be mended was marked as hurt, and all reports of it were then dropped for ten minutes. The janitor mended it and took the mark away, so when it was found damaged again nothing knew.
The second report seems to have been false: a read of the old file had stalled, and it blames whichever file has the name by then. That costs only one more mending.

The first guess was a third copy, whose report was dropped at its first failure, with no mark at all. That was real, but a trace showed a member of the stripe.
Now a report stays until its file is mended or needless, and the wait between tries doubles, up to those ten minutes.

## A put arrived after its deletion

A node that was cut off gave up on registering a mover, and queued the key's deletion. When the cut healed, the deletion arrived first, in another commit slot, and then the put. The node's lease had outlasted the cut, so the key stayed for as long as the node ran.
A pin would so keep a dropped version, and a key under `table/sealing` would bar every seal of its name.

| Option | Verdict |
|---|---|
| Delete it again later | Nothing bounds the delay. |
| End the lease | Any cancelled request would cost the node all its pins and movers. |
| **Write the abandoned slot before the next commit** | Chosen. It costs one call, and only after such a failure. |

## A link was never indexed

Setting a file aside made its link, and failed to read its size. The next try found the link, and removed the old name. The index then had neither, so lost+found lacked the file until a restart.

## An outage was called invalid

During a drain, the choice of a code leaves out the lost nodes. With nine nodes, one draining and one cut off, `seal` said to add nodes. It now says that it is unavailable, and clients try again.

## What the simulation missed

A model tester found these on real processes.

- **Two lost disks could take proven stripes**, just after a redistribution or a drain had sealed them afresh. The new pages had two copies until the proof, and nothing reads the spare's manifest. They now get their further copies before the commit.
  No scenario wipes disks between a second seal's commit and its proof.
- **A join's page could be lost for good**, as it keeps three copies when its members go to 9+3. The join was still read, but no dead node could be removed. The page only repeats the record, so the janitor now writes another.
- **An append that is open in a restored backup can't close** if its base has been sealed and the spare freed. Closing needs the base's old page, and a rebase waits for the close. That is still a [known issue](../../README.md#after-a-restore-with-loss).

## The next whole run

`make sim` at 7161de58 failed in five other cases. None lost data or gave a wrong answer. Its cases are not deterministic, so each whole run may find more.

| Case | Cause | Now |
|---|---|---|
| `flap,1,0` | [An outage before a node's first answer](repairs-stalled-after-one-fault.md#one-restart-counted-as-two-outages) was not counted. | mended |
| `seal-rebuild-and-remove,1,0,crash-caller,call:replica.get,2` | Three homes were out, and a node with no part in the stripe was removed. | by its log, what 035d5432 mended after the run began |
| `seal-maintain,1,0,crash,call:maintain.exposed,43` | Two homes were wiped, and the page's last copy was on a third that was down. The check passed over all that the page listed, and called a fourth home safe to stop. | mended: only a page that is lost for good is passed over |
| `seal-degraded-job,1,0,lose-catalog,call:job.join,1` | Not traced. The job redid up to 5,135 tasks, until the node reached the catalog again. It failed 3 of 21 reruns. | open |
| `slow-disk,1,0` | Not traced. The disk is not named in time in 14 of 100 runs, and in 17 of 100 without the new rule for outages. Seed 8, which `make test` runs, failed 2 of 84. | open |

The fourth tripped the test's watchdog, so one shard of 32 ran none of the later scenarios.
