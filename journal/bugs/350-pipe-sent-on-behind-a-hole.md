# A pipe sent on behind a restore's hole

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** After a restore with loss, a waiting pipe had later batches acknowledged, and deleted them, though its version lacked earlier ones.
- **Cause.** It trusted acknowledgements, which a restore can undo.
- **Fix.** Before each trim it reads how far the version is unbroken, and at each rejoin it checks that the version has every batch before its mark. If not, it sends and deletes nothing, and asks again every 2 s. This is the pipe's side: the version's taking its batches back has its own entry.
- **Cost.** One small read of the catalog for each part that is trimmed, which is up to 32 MiB.
- **Wrong guesses.** A check at each rejoin seemed enough. But a restore that ends within two minutes is ridden out by the batches' own retries, with no rejoin.
- **Tests.** `TestASpoolOfSeveralBatches/is_not_trimmed_or_sent_behind_a_hole`, `TestScansAreStoredOnceAndInOrderThroughKillsRefusalsAndRestores`.
