# A file in lost+found that was cut to nothing held up no removal

**Found by** a model tester, from a lead by the model that had last changed this.

**How it showed.** One copy was cut to length 0, and the other's node died. That node was removed without `--accept-loss`, and with it the only sound copy.

**Cause.** An empty file was taken for one that a crash had left, and passed over.

**Fix.** It is damaged like any other, and so holds up a dead node's removal until [every segment has shown that it has no sound copy](damaged-file-in-lost-and-found-held-up-removals.md).

**Cost.** An empty file that a crash did leave does that too, for about half a minute.

**Test.** `TestANodeIsNotRemovedWithTheOnlyCopyOfAFileInLostAndFoundThatIsNotEmpty`.
