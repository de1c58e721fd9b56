# The collector could crash a node that held an open ingest's files

- **Found by.** Another test, which crashed once in some dozens of runs with "concurrent map read and map write". The bug was never released.
- **Cause.** The collector wrote an open ingest's files back to a map, from which its workers for other owners were reading. It came with the notes by which an open ingest is brought back.
- **Fix.** Each worker is given its own list, and the map is only read.
- **Cost.** None.
- **Test.** `TestManyOpenIngestsAreCollectedAtOnce`. Without the fix it crashes in some runs, and fails under the race detector.
