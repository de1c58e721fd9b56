# Damage that has only just been found

**Problem.** A test removed a stopped node with a sound third copy, just after both copies of a file in lost+found had rotted. Stepping through the repair showed three gaps:

1. From a read's finding until the next tick, the damage was only in a queue. This was not special to lost+found: `cluster maintain` called the holder of the last sound copy safe to stop.
2. A holding of lost+found does not know where its files were before, so the stopped node seemed to have no part in it.
3. A holding that was dissolved lost its mark before its holders had set its files aside.

**Choice.** A report stays until its file is mended or marked, and the roll call carries its owner. Removals, stops and purges survey those versions with the marked ones.
A file of lost+found with no readable copy holds any node that is out. The mark stays until the live nodes have set the files aside.

**Not built.** Refusing while any report is pending: a read of a file that has merely moved makes one too. For that reason status still goes by the marks, a tick later.

## Two failures that were the simulator's

- **A write that never ended.** Its stack showed it reading from a sender that had been removed and had lost power. TCP's keepalive ends that in 40 s, and the simulated network had none. It now obeys the nodes' own setting.
- **Acknowledged batches asked for again,** once. A killed janitor spends a second trying to resign, and its successor must wait for it, so that node missed the restart. The case then cut off another.
  With the delay forced, 6 runs of 120 failed. In each, the two copies were on just those two nodes, one counted as lost and one out of reach, and none was missing. A resumed ingest rightly sends such batches again.
  Counting the late node as out would have widened the checker's excuse. Instead, machines that are brought up together now start together.
