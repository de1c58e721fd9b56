# A stalled ingest failed the test of the least move

**Found by** a run of the stores' tests at a load average of about 250. `TestFromEightNodesToTenLittleMoreThanTheLeastMoves/one_long_recording` moved 1.194 times the least,
and reported over 1.2. It passed alone.

**Cause.** The test was wrong. A write that stalls goes to another segment, so a stalled ingest can leave one of a node's disks almost empty. A rebalance evens each node's disks too,
but the test took its least from the nodes' totals. The undisturbed layout can't give 1.194: copies come in steps of 256 KiB, which make 1.193 or 1.203 there.

Stops of 3.2 s by SIGSTOP during the ingest failed 7 of 64 runs. In those 64 the rebalance reported up to 1.32 times the test's least, but 0.94 to 1.08 times the least for even disks,
which is the measure of `docs/storage.md`.

**Fix.** The test takes its least from the disks. The limit of 1.2, the workload and the other checks are the same. So is the least, in both cases, when the ingest is undisturbed:
they still show 0.985 and 1.014. 48 runs with such stops passed.

**Left alone.**
- Under the race detector the rebalance took 6 s on eight shared cores, and 14 s on two. On a third of one shared core it ran into the test's 60 s, as it had on a busy machine, with no error from any step.
  Ten nodes that each do their chores every 20 ms need more than that, so this is a starved process. The limit stays.
- Stops of 11 s during the rebalance failed 6 of 32 runs. In four, groups had been rebuilt elsewhere, as they rightly are once a session has run out and 30 ticks have passed, which here is 0.6 s.
  One showed [a bug](a-rebalance-moved-a-recording-again-after-a-failure-between-its-versions.md). In the last, a measure counted 28 MiB of files that a move had left and that were not yet deleted,
  and the rebalance moved 1.28 times the least. Why they had stayed was not looked for.

**Wrong guess.** That the first failure came from sizes measured in the middle of a move. In every run with stops of up to 3.5 s that was read, they were right.

**Cost.** None.
