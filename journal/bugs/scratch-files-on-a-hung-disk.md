# Slow transfers, spills and caches waited for a hung disk

**Found by** a model tester that had written none of the code.

**How it showed.** A disk's writes hung, and its segment had been rebuilt. Slow readers were still spooled to it, and kept the node's read buffers, so every dump through that node hung under a clear status.

**Cause.** Those who make nameless files asked nothing of the disk, or went by a `stat`, which the kernel answers from memory.

**Fix.** All make them through the directory's segment. Once it is found hung, calls under way end, and later ones fail at once, as they would on a broken disk. Until then, about 25 s, they wait.

**Cost.** A goroutine for each call on such a file, and one more copy of what is read from it. Not timed.

**Tests.** `TestScratchFilesDoNotWaitForAHungDisk` deadlocks when the segment hands out plain files, as was checked in a scratch copy. But it passed when no caller went through the segment, which is the bug as it showed.
So `TestNoScratchFileIsMadeOnAHungDisk` (slow readers and spills, on whole nodes) and `TestSlowBatchesAndCachesMakeNoFileOnAHungDisk` were added. With the callers put back as they were, all four of their cases fail.
