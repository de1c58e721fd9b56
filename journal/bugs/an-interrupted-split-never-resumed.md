# An interrupted split never resumed

**Found by** two model testers, each on its own, before the split had been released.

**How it showed.** The janitor was [splitting](a-group-that-fits-nowhere-filled-every-disk.md) an appended signal. A restart, or the drop of a middle version, came after the first version
had its new copies. The later versions then kept one copy for good, or a drain never ended, with ample room for what they lacked. The log did not name the room.

**Cause.** A chain moves by one transaction a version. The check of room looked at the newest version alone, which still listed the old files. So it asked again for the room that the new copies had just taken.

**Fix.** `roomToMove` goes through the same chain as the move, and counts each row as the first version that has it lists it. A refusal is now logged also if it follows a try that had begun.

**Cost.** One more survey of each version before a split. One that failed after it had begun still waits a minute or more for its next try.

**Test.** `TestASplitThatIsInterruptedResumes`. Its first draft left so much room that it passed without the fix.
