# An open ingest's gaps swamped the catalog

- **Found by.** A model tester who wrote none of the code (bug 310).
- **How it showed.** 200 batches with 16,384 gaps each took a node past 1 GiB at anyone's `list`, and 400 killed the catalog's members.
- **Cause.** Batches stayed in the catalog until 512 had come, as JSON of about 55 bytes a gap, and every reader decoded them all.
- **Fix.** A batch's record is in a page's form, as a load's was. The tail is folded after 2^18 gaps as well as by count, and a fold reads only the head of it. A listing keeps no gaps. Nothing beyond a missing batch can be folded, so a batch may lead by at most 512 with the most gaps, and further with fewer.
- **Wrong guesses, and paths not taken.** Giving a gappy batch a leaf of its own would bound that too. But lost+found takes a page's children for the folded prefix, so it would change what a restore depends on.
- **Cost.** A new limit, which the clients' own order of sending does not meet. A tail with a missing batch can still hold 8 million gaps or more, which is 60 MB in the catalog and 330 MB in a node that reads or closes it. The next section bounds the latter.
- **Test.** `TestAnOpenIngestKeepsFewOfItsGapsInTheCatalog`.
- **What a tester found in the fix.** It folded at every 16th batch if that one had the most gaps, so never if gaps came in every other batch. A batch's turn now goes by the golden ratio.

## A tail's gaps stay packed

- **Options.** The clients lead by up to 256 batches, and the manual allows 512, so the limit can't fall far. Leaving the gaps out of `Load` would lose them wherever repair, a move or lost+found writes back what it returns. Packing only those beyond the missing batch fails when that batch comes, and the whole tail is unbroken until the next fold.
- **Fix.** A loaded tail keeps each piece's gaps as the catalog has them, in 8 bytes each and not 40. A page unpacks one piece at a time as it yields, lists or counts it, so no caller sees the difference. A chunk of pieces also ends at 2^18 gaps, or a survey would gather them all again.
- **What is left.** At the limit, a node that reads such an ingest holds the 60 MB of packed gaps, and for a moment the catalog's reply too.
- **Test.** `TestAReaderOfAnOpenIngestHoldsNoGapsBeyondAMissingBatch`.
