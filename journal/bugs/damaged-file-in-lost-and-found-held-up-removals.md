# A damaged file in lost+found held up the removal of any dead node

**Found by** model testers that had written none of the code. It came with [the fix that keeps the only sound copy](remove-retired-the-sound-copy-in-lost-and-found.md), and was never released.

**How it showed.** With one file rotten in both copies, or torn by a crash, every dead node needed `--accept-loss`.

**Cause.** Nothing says where the copies of such a file are, so any node that was out might have had a sound one.

**Fix.** The file's node asks every segment for a sound copy while it can. Once all have answered that they have none, it leaves a `ruined-` note, and removals pass over the file. No segment can be given a sound copy after that, unless an old disk brings one, and seeing that copy ends the note. A pass over `lost+found` scrubs a file of an impossible length at once, so that the question is asked early.

**Rejected.** Counting two damaged copies as all that there are: a node that returns after a rebuild has a third. Remembering each file's holders from the last pass: another holder may have made a copy since.

**Cost.** A new call. Damage that is found only after a node has died, or under 30 s before, still holds up its removal, since that node may have the copy.

**Test.** `TestAFileThatIsBeyondMendingHoldsUpNoRemovalOfAnotherNode`, which now waits for the note before the node dies. `TestANodeIsNotRemovedWithASoundThirdCopyOfAFileInLostAndFound` and `TestARuinedFileIsMendedFromAnOldDisk` guard the other side.
