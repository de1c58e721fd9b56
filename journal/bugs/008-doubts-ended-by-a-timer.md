# Status missed rows behind an empty disk

**Found by** a model tester that had written none of the code.

**How it showed.** A node returned empty while its partner was under maintenance. Ten minutes later status was clear, and `remove` retired the last copy.

**Cause.** The stamp of an empty start was deleted by a timer, before any census. Health, maintenance, removal and the census each had their own idea of what was in doubt.

**Fix.** They share one list (`maintain/doubt.go`), which starts with a roll call, so a node that does not answer is in it. A stamp goes only after a census, or a comparison with
nobody out. The time of the last census is in the catalog, so that elections don't put off the weekly one.

**Cost.** Each status asks every node. A start on an empty disk brings on a census, and status is not clear until that ends. One new key, `table/census`.

**Tests.** `store/doubt_test.go`.

**What went wrong on the way.** The simulator's new check against the disks found two holes in the first version. The audit of an empty node ended while it was
cut off, and it came back with no doubt on it. And a node that was down was called safe to stop beside an empty partner. While looking for the second I
guessed at two other races, a node that falls silent between two questions, and nodes that disagree on who is out. Neither was the cause, but both are closed.
