# The disks of nodes on one machine counted as one

- **Found by.** A model tester who wrote none of the code (bug 322).
- **How it showed.** Six nodes on one machine had a disk each, with 1,636 MiB free. A job was refused because "the cluster has 235 MiB free".
- **Cause.** Reports did not say which disks a node had, so only the roomiest node of each machine counted.
- **Fix.** Each report names its file systems, and `load.FreeRoom` counts each once.
- **Cost.** A few bytes a disk in each report.
- **Test.** `TestNodesOfOneMachineEachAddTheirOwnDisks`.
