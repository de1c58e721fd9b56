# A snapshot of a machine ran beside its node

**Found by** a model tester that had written none of the code. With the machine's own name as 127.0.1.1 in `/etc/hosts`, a snapshot at another IP address served as the node, which then never counted as down.

**Cause.** The check for a running original called the node's own name, and so reached the copy.

**Fix.** A node that does not listen at its own address also has others call it: three at the start, and one every 2 s. They go by the catalog's address.

**Cost.** One new call between nodes, and on such nodes a handshake every 2 s.

**Test.** `TestASnapshotThatReachesOnlyItselfStops`.
