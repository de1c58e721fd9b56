# Jobs kept computing rows for full disks

**How it showed.** Every disk of four nodes was filled under a job that takes under 3 processor-seconds. In 30 s it was tried 24 times, and the nodes used 8.2 processor-seconds, or 14.2 for a transpose. Idle, they use 2 to 3.

**Cause.** The driver backed off as for any passing fault, from 0.2 s to 5 s. Each try computed tasks on every node before their writes were refused.

**Fix.** After such a refusal the driver watches the roster, and tries again when two nodes have room for results, or after 30 s. The same 30 s then had one try, and took 4.5 processor-seconds.
A longer back-off alone would have delayed the job once there was room.

**Cost.** None seen. How long a job waits before it fails is unchanged.

**Test.** `TestAJobComputesNothingWhileEveryDiskIsFull`.
