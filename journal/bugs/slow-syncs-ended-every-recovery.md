# Slow syncs ended every recovery

- **Found by.** A model tester who wrote none of the code (bug 198).
- **How it showed.** With 125 ms or more for a sync, a cluster worked, but never served again after a stop and start.
- **Cause.** Members had a fixed 5 s to find a leader, counted from the start of their process, which makes dozens of syncs before it listens. The next recovery then ended them.
- **Fix.** The time counts from when the member has its port. It is at least as long as the member took to start, and doubles with each recovery that ends one for taking too long.
- **Cost.** At 150 ms the cluster serves after about 50 s, in one recovery. Members that are truly stuck are replaced later if they were slow to start, by up to a minute.
- **Other options and wrong guesses.** Doubling alone was not enough at 350 ms. The count is cleared when a member settles, so one later lost election threw away a recovery that had taken 70 s. Raft's election timeout is unchanged, so disks that take near half a second for a sync keep losing their leader, with or without a restart. At 400 ms an ingest took 16 s. After a restart one recovery ended, but no read was served in 280 s, and that is not fixed. The spin model has no time, and so no change.
- **Tests.** `TestARecoveryEndsHoweverSlowTheSyncs` and `TestEachRecoveryGivesItsElectionLonger`, in the recovery's simulation, which now has slow syncs. That a real member reports its start is shown only by the tester's script. The failure at 400 ms has no test: the simulation recovers even at 700 ms, since slow syncs never cost its Raft a leader.

## The rest: 400 ms and more

- **Cause.** A member sends nothing while it syncs, so Raft's half second kept no leader. Three more fixed limits cut every try short: 2 s for the calls of a rejoin's step, 20 s for a round of promises, and 20 s for reading a log.
- **Fix.** A seat times each promise and probe of its disk, which is three syncs. If the quickest majority takes longer than an election timeout over those, the node asks in its greetings for a *drag*. That multiplies Raft's tick, a recovery's waits, and the limits on calls and on checking credentials. Nodes with no seat ask the seats when their calls are slow. The limits on promises and on reading a log grow after a try that reached them.
- **Cost.** While there is a drag, a new leader and the finding of a hung disk take that much longer. Leases are unchanged. With quick disks nothing changes, and one slow disk causes a drag only while a majority needs it.
- **Measured,** once each, on disks that serve one read or sync at a time, until a read and an ingest had succeeded:

| Disks | Before | After |
|---|---|---|
| four of four at 400 ms, restarted | nothing in 340 s | 213 s |
| two of three at 2 s, restarted | not run | 714 s |
| eight nodes that slow to 800 ms as they run | not run | 362 s |

- **Other options and wrong guesses.** Restarting members with a longer timeout would cost a rejoin at each change of speed. The drag alone was not enough: the leader then handed over again and again, since joining nodes called it too seldom; a probe every 5 s took a quarter of the disk; and at 2.5 s no log was ever read. The model has no time and lets a recovery begin at any moment, so it covers nodes that disagree on the drag.
- **Tests.** In the simulation a member now counts only if its timeout outlasts two syncs. `TestARecoveryEndsHoweverSlowTheSyncs`, `TestTimeoutsAreLongOnlyWhileAMajorityNeedsASlowDisk` and `TestEachRecoveryWaitsLongerForItsPromises` fail without the fix. That a real member follows the drag is shown only by the runs above, which take minutes.
