# `catalog found` brought back only the start of an ingest that had closed

**Found by** `make sim`, in one case of `restore-with-loss` with drawn faults (`restore-with-loss,65546,4`). It did not repeat in six runs of that case, and was not shown on real processes.

**How it showed.** The copy had two of an append's four batches, though the closed version lay whole in `lost+found`.

**Cause.** The list was made while two nodes were out, and named them. It lacked the closed version, and so showed the ingest's open form, some of whose notes the close had deleted.
A full list hides that form, but its ID still brought it back.

**Fix.** Bringing back an open ingest already waits for every node. It now takes the closed version that has all its batches, if there is a whole one, as the list does.

**Cost.** It reads that ingest's top pages.

**Test.** `TestAnIngestThatDidCloseComesBackWholeByTheIDOfItsOpenForm`.

**What it broke.** A tester sent one batch twice between restores, with the same bytes and once with a gap. Which try counted went by a map's order, so one ID now gave either form at random.
The try with the fewest gaps is always taken. See `TestOfTwoTriesThatDifferOnlyInAGapTheOneWithoutItAlwaysComesBack`.
