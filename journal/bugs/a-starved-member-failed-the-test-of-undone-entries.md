# A starved member failed the test of undone entries

**Found by** a run of the hosts' tests at a load average of 300 to 490. `TestAMemberWithUndoneEntriesIsNotCountedAsACopy` panicked with "the catalog is unavailable (node 2: no answer)". It passed on the next run.

**Cause.** Each flood of commits has 3 s, and begins with a read that connects a new client to one member. That read had no answer in time, and the client, which knows no other member, rightly said so.
Stopping node 2 for 3.5 s by SIGSTOP just before the read gave the same panic.

The read follows a move of the leader, so it might have been waiting for something in the catalog. No run showed that: in 18 runs, each pinned to one shared core, all 36 such reads took 5 to 60 ms.

**Fix.** None, to the system or the test. This is how a starved process should behave, and giving the read longer would loosen a limit of a fault test.

**Cost.** None. The test fails again if a member or its majority gets no time for 3 s at that moment.
