# A driver's core

**Problem.** A job's `run` embedded its driver, which embedded the whole service. Its decisions lay among calls, goroutines and readings of the clock, so only whole clusters could test them.
`bench/model` had its own copies of the loop, the copying and the worker's gate. The scheduler is about to be redesigned, and would have been written twice.

**Now** `job/dispatch` has `Step(now, event) []Command`, and `job/gate` has the gate and the timing of demands. The service and the model each have a loop that carries out commands.

## Choices

| Question | Chosen | Against |
|---|---|---|
| How does it know which nodes are up? | It asks a `Cluster`, whose four methods answer from memory, as raft asks its `Storage`. | Events for each change would be purer. But liveness has no events, and a copy of it would lag, which changes behaviour. |
| When are tasks ordered? | Only on `Turn`, which the caller sends when no event waits. | Ordering on every event would lose the catching up of a driver that is behind. |
| The two calls that blocked the loop: saving progress, and replacing nodes | They are the states `Adopting` and `Replacing`. The service still waits for them in place, but the core takes any event meanwhile. | Putting them among other commands would give the next orders a stale time. |
| What outlasts a run? | A `History`, which the driver owns. | |
| Which errors end it? | `Step` returns none. The state is `Failed`, and the step's commands still count, so the timeline is whole. | |

Three loops went over maps, and one shuffle used the global source. They are now in order and seeded, so a run repeats exactly.

## Cost

Four nodes in one process answered 20,000 orders at once, with no work, on four shared cores. Both builds ran in turn, ten times each. The figures are for one task, and include both ends of its call.

| | Before | After |
|---|---|---|
| Processor time, µs: median (range) | 157 (134-185) | 154 (139-182) |
| Of which the run's own goroutine, by profile | 9.1 | 9.4 |
| Allocations | 168 | 161 |
| Bytes | 17,100 | 15,400 |

Commands are boxed, but closures and two copies of each outcome are gone. **A task's call costs 16 times what deciding it does.**

## What differs

- A reply with fewer outcomes than orders drops its worker. The missing ones had counted as successes of task 0. No worker sends one.
- The grace for joining ends at the next tick, up to 10 ms later, and only when some node is that late.
- The clock is read once for each step, and no copying is begun for no pieces.

## What the tests found

A rig plays the workers, and answers commands in a seeded random order while nodes stop and restart, calls fail and runs are abandoned. It checks serials, slots, holders, hang-ups and the copies at the end.
12,000 seeds found nothing, and 200 are kept.

- **A hollow test.** `TestALateDriverLeavesAFinishedJobAlone` passed because its driver panicked on a nil map. With that gone it spun for ever, since its time of submission was the year 1 and every sum of times overflowed. It now reaches the commit, and is refused there.
- **A lucky one.** The model's test of crashes drew each victim from the simulation's own stream, so the new loop drew others, and one broke its limit by a tenth. My first guess was that the real core copies rows to slow disks. It was wrong:
  the old model takes the same 16, 23 and 23 s for those victims, against 7 with no crash. Where I looked, the lost node had the edge series, whose rows must be read again from a slow disk. That is now a known issue. The test names the victims that it always had, and its limits stand.

| The model's tests: median, p95, worst | With its copies | With the core |
|---|---|---|
| A lone job, over its prediction | 0.93, 1.33, 1.54 | 0.90, 1.32, 1.50 |
| A crash, over the time with one node fewer | 1.03, 1.40, 1.55 | 1.05, 1.37, 1.57 |
| Six users, over the prediction | 1.36, 2.11, 2.41 | 1.37, 2.11, 2.44 |

## For the redesign

- A new command needs a case in `service/run.go`, `bench/model/driver.go` and the rig's `answer`. Nothing checks that a switch has them all.
- **Stealing** needs an event for a worker's word that a task has not begun. `gate.Gate` knows that. A `Call` is answered only as a whole, and `HangUp` can't tell whether its task had begun.
- **Widening** can use `Replace` and `choose`, which already add nodes to a running job. Today they are reached only after a loss, and for sub-bands only at a takeover. `Joined` must be answered before a node gets a task, which is a round trip and the opening of the input.
- **A pool** would replace `launch` and `handOut`. Blame (`outcomes.go`), copies and backups don't depend on who picks the node.
- Deadlines are set in one place, `due`, and kept in one, `Gate.fits`.
- `driver.finish`, which decides between a job's tries, is still not pure, and the admitter's loop is still the model's own.
