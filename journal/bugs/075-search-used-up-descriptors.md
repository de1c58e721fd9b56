# Voltages at many DMs used up the nodes' descriptors

Found by a model tester that had written none of the code.

**How it showed.** 1,024 DMs to voltages took every node to its limit of 20,000 files. Tasks failed, and sound recordings seemed to have one copy.

**Cause.** A task writes each result while it makes it. So every running task had a file and a connection open for each DM, and as many on the mirror.

**Fix.** A node writes at most 512 pieces early. A writer holds its whole piece in memory anyway, so the others are written when they are closed, one at a time in each task. The bound is in `replica.StreamPiece`, and so covers every method.

**Cost.** Beyond 512 open pieces on a node, writing does not overlap the arithmetic. Jobs of one DM never get there.

**Test.** `TestAThousandOpenStreamsHaveABoundedNumberOfFiles`, in `storage/replica`: 1,023 files before, 512 after.
