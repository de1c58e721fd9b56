# Rot was forgotten on the way to lost+found

**Found by** a model tester, on real processes.

**How it showed.** A version with a piece known to be rotten in both copies was listed as whole after a restore with loss, and bringing it back failed.

**Cause.** `SetAside` treated the file as gone, and so cleared its note of rot.

**Fix.** It keeps the note and reports the damage again, so the file is replaced from a sound copy, or marked as ruined.

**Cost.** Such a file holds up the removal of a dead node from the time it is sorted, and not only once it has been read again.

**Test.** `TestRotThatWasKnownBeforeARestoreIsKnownInLostAndFound`.
