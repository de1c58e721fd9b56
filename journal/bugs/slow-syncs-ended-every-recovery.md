# Slow syncs ended every recovery

- **Found by.** A model tester who wrote none of the code (bug 198).
- **How it showed.** With 125 ms or more for a sync, a cluster worked, but never served again after a stop and start.
- **Cause.** Members had a fixed 5 s to find a leader, counted from the start of their process, which makes dozens of syncs before it listens. The next recovery then ended them.
- **Fix.** The time counts from when the member has its port. It is at least as long as the member took to start, and doubles with each recovery that ends one for taking too long.
- **Cost.** At 150 ms the cluster serves after about 50 s, in one recovery. Members that are truly stuck are replaced later if they were slow to start, by up to a minute.
- **Other options and wrong guesses.** Doubling alone was not enough at 350 ms. The count is cleared when a member settles, so one later lost election threw away a recovery that had taken 70 s. Raft's election timeout is unchanged, so disks that take near half a second for a sync keep losing their leader, with or without a restart. At 400 ms an ingest took 16 s. After a restart one recovery ended, but no read was served in 280 s, and that is not fixed. The spin model has no time, and so no change.
- **Tests.** `TestARecoveryEndsHoweverSlowTheSyncs` and `TestEachRecoveryGivesItsElectionLonger`, in the recovery's simulation, which now has slow syncs. That a real member reports its start is shown only by the tester's script. The failure at 400 ms has no test: the simulation recovers even at 700 ms, since slow syncs never cost its Raft a leader.
