# A second reading of the storage

## The problem

Maintenance, rebalancing, the trash, parity, caches and loads came after [the first reading](close-reading.md), and the simulation had no scenario for
maintenance, a rebalance or a load. Three of the storage's tests had also failed on a loaded machine. So one who had written none of it read it against the manual.

## What was found

Each has a test that failed before its fix. The worst come first.

| Flaw | Found by | Fix |
|---|---|---|
| `close` discarded acknowledged batches beyond a missing one: up to 256, now that they are sent in runs | known | `close --gaps` keeps them |
| A recording whose loss had been accepted could not be dumped, since it has no fingerprint | reading | A dump needs none |
| One full disk, with the other nodes out of reach for a moment, deleted recordings from the trash | reading | Full disks are blamed only if fewer than two live nodes had room |
| So did the load of a result | reading | Only recordings take the trash's room |
| A group on its way to a node that was then stopped for maintenance could not be repaired until that ended, for up to 7 days | reading | It goes elsewhere |
| Three failed tries at a group ended an audit, and the cluster was shown as healthy with one copy | known | Only a mark of hurt, or a home that is out, lets it end |
| A disk that came back was shown as sound before it had asked for its audit: for up to 30 s, while a commit held off new epochs | known | It asks first |
| Lost rows were asked for again, and then refused, while one home was down and not yet lost | a test under load | That home is replaced at once |
| A late drain undid its cancellation. Quotas, maintenance and rebalancing were as open to that | known; the drain is shown by `second-thoughts` | Turns, below |
| Moving an earlier version stored its rows twice, and so did moving one with a sibling in the trash: 9 pieces for 5 after three moves | known, and reading | Later versions take up the new files |
| A disk that was short of room kept its copies whenever the others seemed slow | a test under load | Slowness no longer counts against a stand-in, as it does not against the wanted site |

Three tests were themselves wrong, each rarely. One counted the third file of a stalled write as a copy. One compared files' sizes with a bound on samples, though parity
adds 14% to a file of 256 KiB and 4% to one of 1 MiB. One halted the nodes before their audits had ended. A fourth, of `info` racing a drop, had been mended already, and passed 1,000 times under load.

## Choices

**Closing.** Refusing to close over a hole loses nothing, but leaves the owner of a dead pipe a choice between no jobs and discarding. Gaps keep
everything, and jobs already allow for them. Their cost is zeros on disk, and a recording that is mostly gap if it was broken off early, so the prefix remains.
Gaps were the default at first. But the interface defines `close` as ending at the unbroken prefix, and a pipe, whose source can't be read again, sends its batches in order. So they are an option.
Sending the zeros as ordinary batches would have been less code, but a close that failed half way would then stop the ingest from being resumed. So they enter with the close's own
transaction, and are kept across its lost races.

**Healing.** The first fix wrote to whichever home answered, and left the other to the janitor. The test under load then failed again, in one run of six, on its next line: it wants two
copies when the call returns. It is right, since the owner may then delete the original. That path now serves only a home that is silent but still live.

**Turns.** Comparing the revision that a client saw with the record's, as a drop does, does not work here: a rebalance rewrites its record at every tick, and a quota that is removed has none.
So each such request first rewrites one key for its subject, if that is unchanged since the client looked, and its commits hold only while it is the last to have done so.
That costs these rare requests a read and a commit.

## Mended afterwards

The reading left these. Each has a test that failed before its fix.

| Flaw | Fix | Why not otherwise |
|---|---|---|
| The trash was deleted from while caches held room | A refused ingest first asks every node to empty its cache, which then stays shut for 10 minutes. A node says "wait" for a few ticks after it gave anything | Emptying when a node sees its own disk full is a tick late, and the trash goes at once. If only the first to ask were told to wait, the next batch of the burst would take the trash |
| A rebalance passed over a version after any error, and ended with a spread of 133% | It passes over one only if both copies of the file that failed are found gone when reread. Otherwise it waits, and says why | The error's kind can't tell: rotten and unreachable copies both give `unavailable`. A count of tries would still give up on a long fault, and rereading the whole version at each try could take hours |
| On a loaded machine a rebalance once moved 1.83 times the least. One unanswered survey or link had all of that node's copies written anew where they already lay: 3 times the least in a test. A stalled write, or an unanswered survey before the commit, made it about twice | A rebalance asks again, repeats only the orders that failed, and writes only to the planned sites. After 15 ticks it waits and says why | Failing at once would waste hours of a large version's copying. `redistribute` still goes round a silent node, since someone is waiting for it |
| SQL's settings took no turn: all six late requests that were tried undid one | The turn is taken in the functions that HTTP and SQL share, and a quota's is named from its body | |
| A request for maintenance that was cut off, or overtaken, between its two checks left its mark for up to 7 days | The mark lasts a minute until the second check has passed | Retrying the undoing fails if the node dies. The cost is one more commit and event, only when another node is under maintenance |
| Usage counted a recording as its largest version: 224 bytes for 282 in a random history | A record lists where its ancestry forked, and the extent has a length for each branch. A fork is noted only if a later version still exists, so plain appends add nothing | Counting holdings would be simpler, but versions converted from format 1 share files by hard links, and would each count whole |
| An append that was open during a move kept the old files | The move marks it, and the janitor rebases it once it has closed | Marking every append as it closes cost a key and several reads each, which a test of the catalog's size refused |

The test of 8 nodes to 10 was the slowest under the race detector, whose time goes on each byte copied. Processor seconds, on a loaded machine:

| Change | Seconds |
|---|---|
| None | 108 to 149 |
| A tick 5 times as long, since twenty scrubbers read a file at each | 85 |
| That, disks that allocate a file once, and the same pieces at a quarter of the size | 36 to 45 |

It now counts samples and not files' sizes, since parity is a third of the smallest files. Its limits are the same.

## In simulation

Every fault was done at one step of each kind, beside some drawn ones. None of these broke a promise.

| Scenario | Cases | Met a fault |
|---|---|---|
| `rebalance`, after a node is added | 469 | 404 |
| `maintenance`, as it begins | 82 | 64 |
| `end-maintenance`, as the node returns | 359 | 347 |
| `second-thoughts`: a quota, a drain and maintenance, each called off | 235 | 228 |
| `move-earlier` | 235 | 227 |
| `load`, with its dump | 217 | 204 |

Six cases of `load` failed at first. Two were the harness's, which waited for the end of a hold's endless reply. In four a repeated beginning left a load with no files, whose keys go after
an hour, and the check for leftovers now allows that. No fault is done while a node is stopped for maintenance, since that would be a second.

## Left

By reasoning.

- A job's commit lists every piece, and the census walks all versions.
- A request for maintenance whose last commit has an unknown outcome may have marked its node, as any write may have happened. The node was safe to stop.
- Usage counts rows, not files: branches whose common version has been purged are stored apart once one of them moves, and their common rows still count once.
- Only an ingest, or the load of a recording, empties the caches. A job's result can be refused for room that they hold.
- A rebalance's `moved_bytes` leaves out groups whose moves end while it is held up.
- The fault harness closes ingests only at their prefix.

## Not read

`version/{publish,list,old}.go` and half of `set.go`; `manifest/encode.go`; `read/weights.go`; `replica/{read,stream,feed,second,link,piece}.go` and half of `transfer.go`;
`segment/{database,disk,label,name,queue,union}.go` and its direct I/O; most of the client's `load`, and Python's `dump` and `load`.
