# A slow member was called corrupt

- **Found by.** A model tester who wrote none of the code, as a lead, with 400 ms for each sync.
- **How it showed.** A sound member ended, saying that its stored membership was corrupt.
- **Cause.** Raft had elected it while it was still applying its first snapshot. Its database was the new one, and its memory the old, which had no version yet.
- **Fix.** The two are compared only once its memory has a version.
- **Cost.** None. A new member's database is compared with the others' before it counts.
- **Tests.** `TestALeaderThatIsStillTakingInItsSnapshotIsNotCorrupt`. It was seen once on real processes, and not tried there again.
