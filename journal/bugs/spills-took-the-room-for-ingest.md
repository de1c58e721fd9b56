# A job's spill took the room that is kept for ingest

**Found by** a model tester that had written none of the code.

**How it showed.** A job was accepted, and its spill filled every disk, through all the reserves. A pipe that was being ingested failed, and a pipe can't be resumed.

**Cause.** Scratch files never asked their segment for room. Admission also [counted the kept room as free](admission-counted-kept-room-as-free.md).

**Fix.** A spill file is made only on a segment that would take a result. Otherwise the task is refused as overloaded, and the job empties the caches and waits, as it does for its results.

**Cost.** One `statfs` for each spill file. Files that are made at the same moment can together go past the line, by at most the node's memory.

**Test.** `TestSpillsAndSlowReadersLeaveTheRoomThatIsKeptForIngest`. The tester's job is now refused when it is submitted.
