# Rot in a job's saved progress was not mended

**Found by** a model tester that had written none of the code.

**How it showed.** A read found one copy rotten, and status said so. Nothing replaced it until some node restarted.

**Cause.** The driver looked at older checkpoints only when a node's or a disk's state had changed.

**Fix.** It also looks every 10 s, or less often if a look takes over a fiftieth of that.

**Cost.** Those looks, which read the checkpoints and ask for the files by name. They were not timed.

**Test.** `TestSavedProgressIsMendedThoughNoNodesStateChanges`.
