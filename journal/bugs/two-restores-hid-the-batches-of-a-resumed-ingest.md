# Two restores hid the batches of a resumed ingest

**Found by** a model tester, on real processes.

**How it showed.** An ingest was resumed with other bytes after a restore with loss, and the same backup was restored again.
`catalog found` listed only the first try, if that had closed, or else nothing. The manual then allowed deleting acknowledged batches.

**Cause.** Tries at a batch that differed were all dropped, since nothing shows which was acknowledged. Here both were.
A note whose pages listed one try also hid the other's batches below their end.

**Fix.** The ingest is listed once for each try, with `.tryN` after its ID (`maintain/foundtries.go`). The forms of a batch are ordered by the dates of their files.
If the earliest note shows several tries, they are listed beside what the fullest note gives, which may repeat one.

**Limits.** Dates are a guide only: if both copies of a file have been made again, two tries may swap that batch. A batch that was sent in only one try is in all.
Counting such batches as lacking would have been simpler, but they could then never be brought back. A mark of the restore in each batch's name would be exact, and changes the path of every ingest.

**Cost.** A listing gathers an ingest's batches twice if its notes' pages end at different samples, and so reads any that were written twice.

**Tests.** `TestEachTryAtABatchComesBackAfterTwoRestores`, `TestTheTriesAtAnIngestComeBackUnmixedAndInOrder`.
