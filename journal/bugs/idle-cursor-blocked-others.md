# One idle cursor kept other users' SELECTs waiting

- **Found by.** A model tester that had written none of the code. No release had it.
- **How it showed.** On nodes of 1 GiB, a client fetched 10 rows of a large sort and then did nothing. Another user's sort got no answer, and kept the shared memory while it waited, so small sorts waited too.
- **Cause.** The [reserve](115-time-parameter-refused.md) is for one query at a time, on the ground that it will finish. One that waits for its client may not, for 10 minutes.
- **Fix.** A query whose client has taken no row for 5 s leaves the reserve, and what it has counts as shared. The next has the reserve, less what the shared part can't cover, so the node's total is unchanged.
  If that is too little, it fails with `53200` and the cause. It does not wait, since the cursor may wake and need the reserve. The cursor itself goes on when it is asked.
- **Rejected.** Ending the idle cursor would break a program that works between fetches.
- **Cost.** A query that does not fit beside idle results is refused, where it might have waited and then succeeded.
- **Turns.** By reading, and then by a tester's `fetchval` in a transaction, an open result also kept its turn among the node's 8 SELECTs, so four for each of two users stopped all others. After 5 s, one that is found waiting for its client moves to a pool of 32, and 4 MiB
  is taken from jobs for it. It never moves back, so a fetch waits for no turn, at the cost that more than 8 may compute at once.
- **What remains.** An open result keeps its memory, and beyond 16 for one user its turn. One that is read steadily but slowly keeps the reserve.
- **Tests.** `TestAnIdleClientKeepsNobodyWaiting` and `TestOpenResultsLeaveTheirTurnsToOthers`. The tester's two sorts are answered in 7.6 s and 2.2 s.
