# Reading the last changes again

A third [close reading](close-reading.md): of the changes that the [earlier](reading-cluster.md) [ones](reading-storage.md) led to, of every test that those altered, and of most that they had left unread.
Reading found no wrong answer and no loss. The worst flaw was read twice without being seen, and a test of random races found it in its first second.

## A close with gaps could crash its node

The batches of zeros outlast a lost race, and each kept a pointer to the version under which it was written. Closing changes that version in place and clears its holding,
so the second try followed a nil pointer, on a goroutine that nothing recovers. Any late batch or new epoch would do it, and a client's retry would take it to the next node.
A batch now keeps the two numbers that it needs. The test races seven batches and an epoch against the close: each batch is either acknowledged and stored, or refused and a gap.

The same kind of test found nothing in moves of earlier versions beside appends, drops and other moves (24 seeds), or in 60 commits that took turns under a stream of epochs.

## The budget for dials could cost healthy nodes their claims

From 200 nodes a node could dial one other member at once, and the next after nodes/100 seconds. With two members lost, as when the leader dies during another's maintenance,
about a node in four spends that dial on the second. At 299 nodes its call then took 3.25 s, and a claim lasts 3. A new roster closes every connection, and then it took 6 s.

| Option | Why not, or why |
|---|---|
| Give a dial back if it is refused | A machine that has lost power refuses nothing. |
| Dial freely while no other member is connected | That is just the state in which the handshakes pile up. |
| **Begin each set of routes with a dial for each member that may be lost** | Such a call takes two hedges. In `BenchmarkSlowLeader` the followers get 448, 595 and 596 connections, against 446, 393 and 310, and the leader 40, 58 and 50, against 2, 0 and 37. |

## Cancelling a submission whose jobs have all finished

A submitter stops when it finds one of its jobs cancelled, so with none unfinished it went on.

| Option | Why not, or why |
|---|---|
| The canceller waits, and looks again | No wait is long enough. |
| A mark on the label | Labels are used again, so it would need a time, and a call of its own. |
| A mark in the ended job's record | The driver rewrites that after the commit. |
| **A key beside it, which `Get` reads** | The submitter already reads its last job after each submission. So either it sees the mark, or the canceller's next list has the new job. |

A job that already has the mark when a key finds it is passed over, so a submission that is made again goes on. SQL stops a submission this way only if its query selects the ended jobs too.

## Smaller

- SQL's `ALTER USER`, `ALTER NODE` and `ALTER CLUSTER` took no turn, so a late HTTP request undid them.
- A merge had put the changelog's old list of 45 additions back beside the new one.

## Tests that had been changed

Two had been loosened. The test of twins excused the bytes of every pair that shared a node, and so would have passed with nearly all of them dealt together.
On two crowded cores, 7 of 36 jobs had a theft, of 3.5% of the samples at most. It now goes on until a job has none, and fails after 16.

The test of 8 nodes to 10 had been given manifests of one page, for speed. It has its trees again, which cost 2 s in 11 under the race detector.

The rest follow their behaviour. The test of a draining queue is weaker than it could be: it lets any job be passed whose user has an earlier one running, whether or not it waits for that.

## Seen, and left

- Changes to one project overtake each other, and retry. Eight at once took 0.4 s, and 32 or 60 took 4 s, of the 10 that a client allows. A SQL statement that is overtaken fails.
- The key of a turn is never deleted. There is one for each name that has been `set`.
- Closing with gaps is in no simulated scenario, since the checker of histories knows only prefixes.

## Not read

`load/hog.go`, and parts of the planner's `cut.go`, `layout.go` and `explain.go`.
