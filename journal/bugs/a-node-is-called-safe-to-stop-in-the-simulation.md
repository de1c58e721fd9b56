# A node was called safe to stop though another had failed during the check

- **Found by.** The simulation: once in `seal-maintain,1,0,crash,catalog:LeaseGrant,1`, and once in `seal-maintain,65538,4`.
- **How it showed.** In the second, nodes 0 and 5 were wiped, and node 7 was cut off. Node 0 served again at 3.7 s, and was given its file. Node 1 stopped at 5.63 s, during the check's first question.
  Node 4 was put under maintenance at 6.17 s, when the stripe had four files on running nodes.
- **Cause.** Each question waits seconds for a node that is cut off, and the mark's commit waits for the catalog. A node that failed after its last answer went unnoticed for all that time.
- **Fix.** Once the mark is committed, a second roll call asks the nodes that answered the first. If one is silent, has started again or has lost a disk, the mark is taken back and the check repeated.
- **Cost.** One call to each node. A node can still fail between that and the reply.
- **Not shown.** Neither case failed again without the fix: not in 300 runs of the second, nor in about 370 of the first and of cases like them. So this cause fits the second's record, but was not seen in a run of it.
  It needs node 0's audit to have ended by 5.6 s. An earlier reading ruled that out, since an audit waits for every live node. But a node that is cut off counts as down after 3 s. The first case left no record to trace.
- **Wrong guesses.** A node that answers before it has its lease already has its new boot, and so is in doubt. Files that can't be labelled are reported by the node that is to stop.
- **Test.** `TestMaintenanceIsRefusedIfAnotherNodeFailsDuringTheCheck`.
