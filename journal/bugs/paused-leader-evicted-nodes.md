# A paused leader evicted healthy nodes

**Found by** a model tester. Six seconds after the catalog's leader resumed from a pause of 6 s, most nodes counted as down.

**Cause.** On resuming, etcd's lessor found every lease expired by the clock. etcd checks once that it leads, and then revokes 16 at a time. The first 16 were lost with the old term
and timed out after 6 s. The rest were proposed by what was now a follower, which passed them to the new leader. The counts show it: of 50 nodes exactly 34 went, after each of three pauses in four.

There was a second path. If too few members run to depose the leader, as when their machines freeze together, it revokes the leases itself, in its own term: 40 of 40, in four runs of four.

| Option | Verdict |
|---|---|
| Check the term before each revocation | Not built. The member can be deposed between the check and the proposal, and the second path stays. |
| Start all leases afresh after a stall | Not built. A leader that stalls every few seconds would never find a dead node. |
| Time the leases outside etcd's lessor | Chosen. |

**Fix.** `etcd/leases.go` wraps the lessor, and takes over renewal and expiry. Four times a second the leader makes a read, and charges each silent lease for the time since, but for half a second at most.
A revocation carries its term, so Raft itself drops one from a deposed leader. The log's entries are the same as before.

`BenchmarkFailover`, eight pauses each, one run of each build, side by side on three cores:

| Seconds until a paused node counts as down, median and worst | Before | After |
|---|---|---|
| a follower | 3.19, 3.32 | 3.05, 3.23 |
| the leader | 4.16, 4.63 | 4.11, 4.25 |

Four pauses on 50 nodes had nodes counted as down 102 times before, and never after.

**Cost.** Two more unexported fields of etcd's are used. An idle leader makes four more rounds of heartbeats a second, beside its twenty. A leader whose every read takes over a quarter of a second finds dead nodes
more slowly. etcd's `LeaseTimeToLive` no longer answers; only a test used it.

**Tests.** `TestAPauseOfTheLeaderEndsOnlyTheLeasesThatAreNotKeptUp` failed without the fix in two runs of four when the leader was deposed, and in all four when not. `TestARevocationFromAnEarlierTermIsDropped` holds Raft to its part.
