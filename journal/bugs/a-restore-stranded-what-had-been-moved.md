# A restore stranded joins and open appends of recordings that had been moved

- **Found by.** A model tester's random histories, as a lead. Its script was not kept, so the model that fixed it wrote another: ingests, appends, seals, moves and joins round a backup, then a restore with kills.
- **How it showed.** An open append read rightly but was counted as lacking rows, and `found --purge` advised dropping it. A join from before the backup stayed unreadable, and was not in lost+found.
- **Wrong guess.** That the kills were the cause. With seals alone, 8 histories on real processes and 70 in one process kept every row. Once a `redistribute` could follow the backup, 2 of the first 4 failed.
- **Causes.** There were three.
  1. Only a *sealed* recording took up its rows from lost+found. A moved one had to be brought back as a copy, which no join or amendment reads.
  2. The batches of an open ingest that are in no page were mended only from links. A move gives a new name to each file that it copies, so those had none. A read shows nothing of that if they lie beyond a missing batch.
  3. A kill puts off the next try at mending by some ticks. Reads meanwhile use lost+found's links, the rows count as lacking, and the refusal advised a drop without looking.
- **Fix.** Any recording takes up the manifest that has its rows. A lost piece is restored from the pieces with its box and sum in such a manifest. The refusal says to wait if lost+found has all the rows.
- **Cost.** Such a recording keeps the backup's distribution in name, while its rows lie as they were moved. One that was moved within the same distribution is no longer listed in lost+found, since it needs no copy.
- **Also.** A spare that was freed after the backup was still counted on: a move kept it, and gave up the proven stripes before the new ones were proven. It now keeps those. `info` shows such a spare until its week ends.
- **Test.** `store/lost_moved_test.go`.
- **Open.** `TestInfoShowsNoSpareThatWasFreedAfterTheBackup` is expected to fail. No fix was tried: it would give up a spare on the evidence of missing files, which a late node may yet have.
