# A rebuild stalled every read, batch and job

- **Found by.** A model tester who wrote none of the code, on 498 machines.
- **How it showed.** While lost nodes' copies were rebuilt, no job committed for 169 s. With one node of 24 lost on one machine, a read took 3 s.
- **Cause.** Each move begins an epoch, and every load of a version first brings the node's copy of the places up to date. That listed one stamp for each segment, and then made one call for each changed segment, in turn. A slower round found more changes in the next.
- **Fix.** Each move also writes the names of its groups to one key. A member walks back through that key's own revisions (`catalog.History`), and the node then reads just those records. So catching up takes two calls, whose size is that of the changes. The stamps are no longer written or read.
- **The same mistake elsewhere.** Each repair that gave way to a starved commit polled the catalog twenty times a second. With eight repairs on each of 500 nodes, that is 80,000 calls a second. A node's repairs now share one poll, which is slower on a large cluster.

| Option | Why not |
|---|---|
| One `ListMany` of the changed segments, as the tester sketched | Each round still lists every segment's stamp, and rereads all of a changed segment's records. |
| A shared follower of the records, through the relays | A relay rests for a second at 1,000 nodes, and a commit that waits for it always loses to the next epoch. |
| etcd's filter by revision | The member loads the whole range before it filters. |
| A numbered log of moves | Every mover would race every other for the next number. |
| Reads that go on with old places | Audits, `check` and `accept-loss` use the same loads, and need the present places. |

- **Cost.** A node that is over 2,048 moves or five minutes behind reads every place again, from its relay if it has one. The catalog's protocol is now 7. Old stamps stay in upgraded catalogs, at one empty key for each segment at most.
- **Not done.** Moves are still committed one group at a time, and this has not yet run on many machines.
- **Tests.** `TestCatchingUpWithMovesTakesTwoCallsThatBringOnlyTheMoves`, `TestAHistoryIsWholeUnlessACompactionHasTakenSomeOfIt`.
