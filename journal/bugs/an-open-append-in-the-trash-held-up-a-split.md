# An open append in the trash held up a split

**Found by** a model tester, before the [split](a-group-that-fits-nowhere-filled-every-disk.md) had been released.

**How it showed.** An append was interrupted and dropped. Then a node was lost whose group of the recording fitted on no disk. The closed version kept one copy, and the log said
"it is still being ingested", though `list` showed nothing open.

**Cause.** The split goes from a signal's newest version back, and waits for one that is open. One in the trash can't be closed, so the wait lasted until it was purged or expired.

**Fix.** The split passes over an open version in the trash. That is marked as any append that is open during a move, and follows if it is brought back and closed.

**Still open.** The version in the trash keeps the old files, with one copy, as does any open ingest whose group fits nowhere. So it still holds up a drain, and the tester's script,
which waits until no version is at risk, still fails. `cluster status` names it, and `drop --purge` ends it. `TestAnOpenIngestThatFitsNowhereGetsItsSecondCopies` is expected to fail.

**Test.** `TestAnOpenAppendInTheTrashHoldsUpNoSplit`.
