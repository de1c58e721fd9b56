# A job that waited for memory or disk stopped everyone's jobs

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** Beside a fold of twenty minutes, an FFT of one second waited for memory. Once it was due, a third user's job of 64 KiB did not start until the fold was cancelled. A job that waited for disk did the same. Nothing said what either waited for.
- **Cause.** A waiting job barred its nodes to all later jobs, whatever it lacked and however long it would wait.
- **Fix.** `admit.Start` keeps, for each resource, how long its first waiter is expected to wait. A later job is held back only if it would take that resource and is over a quarter as long as the wait. A job whose own wait for memory is four times its length starts with half of what is free, and reserves disk to spill the rest. A forced width bars no memory. A queued job's `failure` says what it lacks.
- **A job that is held up** reports no work, so its end would seem near for half an hour. A running job is therefore expected to last for at least a quarter of its age.

| Option | Why not |
|---|---|
| Judge a wait by how long the waiter has already waited | The jobs that pass it would make it wait longer, and so let longer ones pass, without end. By the running jobs' ages, each round of them is at most a quarter as long as the last. |
| Always start at once, and spill | In a crowd most waits are brief, and every job would spill. |

- **Tests that changed.** Two tests made a job wait for disk that a running job's results were about to take for good. That job now bars nothing, so in both the running job's room is spill, and their assertions stand. `TestAnyQueueDrainsInOrderAndWithinMemory` allows the new ways to pass. It found that a squeezed job still waited for its own user's memory.
- **Tests.** Those of `internal/job/admit/start_test.go`.
