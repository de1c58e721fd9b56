# `catalog found` named no node that went down while it listed

**Found by** a model tester, from a lead by the model that had last changed this.

**How it showed.** Two nodes were killed during a listing. It left out 12 of 150 versions, and named no unsearched node. The manual then allows deleting `lost+found`.

**Cause.** Only the first round of calls decided which nodes were unsearched. A manifest that could not be read later was taken for a torn one.

**Fix.** The list also names the holders of a manifest that is out of reach, nodes that miss the search for an open ingest's batches, and those that are out of reach at the end. Bringing back an open ingest goes by that same search for its batches.

**Cost.** None.

**Test.** `TestNodesThatGoWhileLostAndFoundIsListedAreNamed`.
