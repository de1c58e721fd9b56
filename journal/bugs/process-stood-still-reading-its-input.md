# A process stood still for good while it waited for its input

Found by the model that was mending the catalog, as a rare failure of `TestARottenLogFoundsNothing` on a busy machine.

**How it showed.** A restarted test node did nothing and logged nothing, about once in some hundreds of starts.

**Cause.** Its stacks showed one goroutine stopping the world for a collection, and another in a blocking read of standard input. Go 1.27.3's `reentersyscall` looks for a pending stop before it marks the goroutine as in a system call,
so a stop that falls between the two waits for the call to return. That input never comes. A catalog member waits for its orders in the same way.

**Fix.** Both read their input through the poller. A member that stands still for any other reason is [replaced](024-learner-blocked-recovery.md) after 20 s.

**Wrong guesses.** A learner that was never sent its copy, and a false difference of tallies. Some 350 runs showed nothing until they were crowded onto eight cores.

**Cost.** None.

**Test.** None can force the race. The same hunt showed that `TestLogsOfFailedMembersDoNotPileUp` expected its three names in an order that holds only if the first incarnation is the one that runs. It now sorts them.
