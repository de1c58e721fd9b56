# One rotten disk failed every job that spilled

**Found by** a model tester that had written none of the code.

**How it showed.** One node of five had a disk that flipped a bit in each scratch file. Each job that spilled started afresh twice, and failed as `corrupt`, blaming memory. No node or disk was named. Nothing wrong was published.

**Cause.** Only a tile's seal covered its time on disk. The task that finds a bad seal can't tell whose fault it is, so the whole run ended, and the next one used the same disk.

**Fix.** A spill file ends in a checksum of each 4 KiB, which its own node checks as it reads. A failure loses that disk's tiles, which are made again as a lost worker's are. The node logs the directory, and spills nothing there for ten minutes, by the rule that slow transfers had. A local read that failed used to leave its set listed, and now loses it too.

**Cost.** For spills only: 0.2% more bytes, a hash each way, and one more copy of what is read. A node all of whose disks have just spoiled tiles takes no task that needs a spill.

**Test.** `TestTilesThatADiskSpoilsAreLostAndItGetsNoMore`. Without the fix the damaged tile is handed over. The tester's three jobs now end well.
