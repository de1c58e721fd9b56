# Two recordings stayed unreadable after a restore with loss

- **Found by** a model tester who wrote none of the code (bug 405). One was an open append whose purged base had been rewritten. The other had one damaged stripe, on a cluster that was draining.
- **Cause.** The first had its new rows in no version's manifest. The second had to be recoded to be taken up, and a damaged stripe can't be.
- **Fix.** An open ingest now takes up the pages that its own later notes list, as a last resort. Stripes that can't be recoded are linked where they lie, even on draining nodes.
- **Cost.** The drain then waits for that recording.
- **Tests.** `TestAnOpenAppendTakesUpTheMovedRowsOfItsPurgedBaseAfterARestore` and `TestASealedPieceWhoseFileIsDamagedIsNotListedAsLost`, which were expected to fail.
