# A copy that shared its original's lineage kept leaking

- **Found by.** A model tester that had written none of the code, after two fixes ([first](089-given-copy-controlled-the-original.md), [second](new-owner-published-copies.md)).
- **How it showed.** The original's new owner published a copy that had been dumped and loaded, and its results. `set` on a second copy under one name missed its results.
  The new owner could lock the results of a copy, and `set` on a deleted copy changed his. A copy under its original's name could not be given away. Results that an earlier release made from a copy followed the original.
- **Cause.** Two signals had one lineage, and a gift had to pull them apart afterwards, in records, heads, top pages, dumps and results. Each fix missed some.
- **The invariant.** A version is bound by the embargoes of its own lineage and of all that it was made from. A lineage has one owner, and only they or an administrator change its embargo.
- **Fix.** A copy has its own lineage from birth. That `set` covers copies is a separate matter: their entries in the log of embargoes bear one family mark, `set` writes them all, and a gift takes the mark off.
  Parting, the notes of copies and the field in a job's handle are deleted. A copy from `lost+found` whose original is another's by then comes back in the project `lost+found`.
- **Earlier releases' copies** are not rewritten. Decoding gives each the lineage `NAME@(ORIGINAL)`. Before the first `set` or copy, one pass logs them, and notes in the entry of each result's lineage which copy was its input.
  Later results, top pages and dumps name that lineage, and so are bound too. Where an input has been deleted, every copy of that release binds the result.
- **Cost.** A log entry for each copy, its original, and each gift of a public signal. The first `set` or copy reads every record and head, and the records again if there are older copies. Reads make no further call.
  An earlier release's result of a copy stays bound by the original too, so its new owner can lock that result, though not publish it.
- **What can't be told apart,** in an earlier release's data, and so follows the other signal: two copies of one recording that had the same name in turn, or a copy under its original's name, if their owners differed.
  That is [a known issue](older-copies-results-are-bound-too-much.md).
  While the copy is known, loading that release's dump of a result whose input has gone binds it by every older copy, as the pass would have. Before that, the original's new owner could publish it (`TestADumpOfAResultTwoJobsFromAnOlderCopyStaysWithIt`).
- **Tests.** `TestCopiesFollowAModel` makes random copies, appends, jobs, dumps, loads, drops, gifts and sets, and `oldcopies_test.go` has an earlier release's data, both in `internal/storage/store`. A cluster written by that release's own program was tried too.
  The two tests of an earlier release's gifts used a field that has gone. `TestAnEarlierReleasesGiftHasNoHoldOnWhatWasKept` replaces them, which has had [an independent check](../changed-tests.md).
- **Wrong guess.** The first fix turned down a lineage from birth, since `set` on a copy must reach the original's results. That needs only a wider `set`.
