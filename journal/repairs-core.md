# A pure core for repair, and `maintain` in parts

## The problem

`maintain` had 11,837 lines and 120 of tests, and `Keeper` had grown from 176 methods to 283. Sixteen types embedded it, so anything could call anything.
`Housed.Next` chose a repair's step purely, but `repair` then overrode it in four places, between calls to other nodes. Outcomes came back as six sentinel
errors, wrapped in each other, which the scheduler turned into flags. Only a whole cluster could test any of it, and each fix had become another branch.

Nothing here was to change behaviour, a stored format or a call between nodes.

## Decide

`placement.Decide(Shard, View, Facts)` returns the next `Action`. `repair/repair.go` is one switch that carries it out.

The hard part was the facts. Four take calls to other nodes or a random draw, and the old code fetched each only on the branch that needed it.

| Option | Verdict |
|---|---|
| Fetch them all first | Not built. Two thirds of all steps are plain comparisons, and each would gain calls to every home. |
| Pass them as functions | Not built. `Decide` would do I/O through them, and a test could not list its answers. |
| Let `Decide` return a question, and call it again with the answer | Chosen. It stays a function of values, makes no new call, and a test can try every answer. |

What holds up a push is fed back as a fact in the same way. `Decide` returns an error, and no action, if its choice would delete from a home, put two homes
on one node, or wait without a cause. It does not panic, since a peer's state is among its inputs.

**My first guess at the outcome was one enumeration.** The old errors showed that it can't be: a try may lack room *and* wait for a deletion, or lack a node *and*
have shown the homes whole, which lets an audit end. So `Outcome` has a field for each, and `Tries.After` turns it into the next pause. One private error is left, in
`whileDeleting`, to leave a callback.

**Run side by side,** with a panic at any difference, the two agreed in all 62,439 choices that the store's 805 tests made:

| Choice | Times |
|---|---|
| compare | 41,789 |
| push | 8,649 |
| wait | 5,093 |
| stay, with no node or no room | 2,726 |
| hand over | 2,491 |
| set the goal | 1,388 |
| compare in reach | 303 |

No cluster test came to a wait for a shard's own failed disk. One test failed in that run, because the first `Outcome` did not unwrap to its error.

`TestEveryPairOfTroublesHasASafeStep` puts each pair of 12 states on each pair of 5 sites, for 12 groups, every site and every answer. It checks 398,594 actions in
a second, against rules that are written apart from `Decide`. It or its neighbour caught each of 8 faults that I put into `Decide`. It found no bug.

The one visible change is in words: a rebalance or a log that reports a wait gives its real cause, where all waits had said that another home had yet to give its files.

## The packages

| Package | Lines | Methods of its main type | Lines of tests |
|---|---|---|---|
| `maintain` before | 11,837 | 283 | 120 |
| `maintain` | 116 | 7 | 0 |
| `rewrite` | 3,195 | 62 | 73 |
| `safety` | 1,917 | 49 | 60 |
| `found` | 2,524 | 68 | 88 |
| `repair` | 3,679 | 86 | 74 |
| `collect` | 578 | 20 | 85 |
| `upkeep`, the shared helpers | 533 | 24 | 55 |
| `label`, the stored record | 129 | | 69 |
| `placement`, before and after | 2,611 and 2,875 | | 987 and 1,162 |

Each imports only those below it. A throwaway program moved the files, and exported and qualified names from the type checker's output, so the split could be made
again on top of fixes that landed meanwhile. The paths, catalog keys and JSON names in `storage` are the same before and after.

Three cycles had to be cut:

- Lost+found copied versions out, and movers read lost+found. `BringBack` went to `rewrite`, and asks `found` only to look a version up.
- Its purge asked whether any version was at risk, and status asked about lost+found. `safety` has `PurgeFound`, and passes its check down.
- The collector told the fillers of new labels, and repair had the collector label files. The first is a hook, `OnLabel`.

The janitor's duties went with their subjects, so `maintain` is only wiring. `safety` is therefore not read-only: it writes the audits and the census that it reads.

`Keeper.Repair` existed only for tests. They stage races by taking one node's shards in turn, which the scheduler's eight workers would not do, so I did not
put them on the scheduler. The loop is in a test file, and calls the same `Try` as the workers.

## What was missed

**There are more lines, not fewer:** 14,448 became 15,546 with `placement`, of which 282 are fixes to lost+found that landed between the steps. Of the other 816,
333 are code, 152 comments, and the rest imports and blank lines. `Decide` and `Outcome` name what was implicit, and each package needs a type, a constructor and a list
of duties. I found no dead code to pay for that.

Nothing embeds `Keeper` but `Store`. Eleven workers, such as the scheduler and the sealer, still embed their own package's main type, since most call several of its methods.
Only repair's choice is pure. Booking, making way and the checks in `safety` still decide between calls, and the store's cluster tests remain their real tests.

## Words

| Was | Is |
|---|---|
| share, one segment's files of a group | shard |
| give, gift | push |
| hurt | degraded. The catalog's key is still `table/hurt/`. |
| doubt: of a node, of a share, and of an owner's files | in doubt; dirty; recheck |
| spare: old copies, safe to stop, room for third copies, leaving working room | spare; `CheckSafeToStop`; `ExtraRoom`; `KeepsWorkingRoom` |

Outside these packages, a spare is still also an unused disk, a backup's attempt and a node kept free of tasks.
