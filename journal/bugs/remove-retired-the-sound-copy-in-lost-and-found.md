# Removal retired the only sound copy of a file in lost+found

**Found by** a model tester that had written none of the code.

**How it showed.** A node was down with its disk whole, and the other copy of one of its files had rotted. Status was clear, and a plain `cluster remove` retired the node.

**Cause.** A file with no sound copy within reach was passed over as hopeless.

**Fix.** While a segment is out that may have one, the pass fails, which status and removals wait for.

**Cost.** A file that is rotten in both copies made the removal of any dead node need `--accept-loss`. [A later fix](damaged-file-in-lost-and-found-held-up-removals.md) ended that.

**Test.** `TestANodeIsNotRemovedWithTheOnlySoundCopyOfAFileInLostAndFound`.
