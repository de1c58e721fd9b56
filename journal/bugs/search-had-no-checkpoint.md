# A long search of a short signal saved no progress

**Found by** a model tester that had written none of the code.

**How it showed.** 400 DMs on 128 MiB ran for 95 s with no checkpoint, even with `--checkpoint`. A restart of the cluster cost all of it.

**Cause.** A job was cut only if it saved less than it read and stored. Each DM has an edge series of its own, whatever the signal's length.

**Fix.** If no cut fits that, it may also save 16 MiB for each second of a core's arithmetic, in up to an eighth of the free disk.

**What failed.** At first the free disk was no bound. Another model tester showed that a search with 4 MiB of results then filled small disks with 0.7 GB, and hung. A third did the same beside one roomy node, so the fullest node became the measure. But then one nearly full node took the checkpoints of every such job, though its copies would have gone to others. The measure is now the room for pairs of copies: all that is free, or twice what is free beside the roomiest node if that is less.

**Cost.** Such a job writes two copies of its edge series. Other jobs are cut as before. On a cluster without that room it still runs whole.

**Test.** `TestALongSearchOfAShortSignalIsCutIntoSectionsIfTheDisksHaveRoom` and `TestTheRoomForCheckpointsIsWhatPairsOfCopiesCanTake`.
