# A late close deleted batches

- **Found by.** A model tester who wrote none of the code. Later testers showed a late `accept-loss` too.
- **How it showed.** A close with `discard`, whose client had gone, ended an ingest that had been resumed since, and deleted its new batches. A late `accept-loss` made again a version that had been dropped.
- **Cause.** Neither looked at its revision, and the clients sent none. A batch does not change its version's record, so the usual test would not have seen it.
- **Fix.** A close that does not name its length looks at the revisions of the ingest's batches and notes. One that discards is refused if any is newer, and one that keeps all is tried again by a client that is still there. `accept-loss` is refused if its name has changed.
- **Wrong guess.** That the writer's key would do, since each batch rewrites it. It goes when the ingest is idle, and the close itself rewrites it then.
- **What a revision can't stop.** An `accept-loss` that is late, but that nothing has overtaken, still takes effect. Ingesting the original then mended only the older version, and reported success while the name read zeros. That ingest is now refused, with the version to drop.
- **Cost.** Two more reads of the catalog for a close by hand. An ingest's own close costs no more.
- **Test.** `TestNoLateOrRepeatedRequestUndoesLaterWork`, the two in `race_late_close_test.go`, and `TestTheOriginalIsNotTakenWhileTheNameWouldKeepTheGapsOfAnAcceptedLoss`.
