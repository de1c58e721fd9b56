# The job engine: programs, drivers and recovery

## The problem

There are two methods, four operations, three kinds of output and several DMs, and each needs pulled tasks, spill,
recovery, a self-check and one atomic commit. Writing that for each would repeat the hardest code in the system.

## A job is a pure program

`flow.Program` is a list of stages of deterministic tasks that see only an `Env`: read stored samples, fetch tiles,
keep tiles, store rows. The transposes and the blocks were written and tested against an in-memory runner, and the
engine against the interface. The first job on a real four-node cluster gave 2.6e-7 against the reference with no
change to either side.

The price is that the engine cannot overlap a task's own fetch with its arithmetic. It runs two tasks for each core
instead, and a task gives up its core while it waits for bytes, unless [they come quickly](keeping-a-core.md).

## Decisions

**Pulling is a call from the driver.** The driver keeps as many calls open to each worker as the worker has slots, and
each returns when its task ends. A fast node so takes more, a dead one is noticed by the exchange, and hanging up
cancels a task. Workers that poll a queue would need their own leases and cancellation for the same effect.

**One stage is open at a time.** Letting a task start when its own tiles exist gains nothing for the transposes, where
each task needs all of the stage before. With a barrier, a loss is only a stage that opens again, and the whole
recovery rule is one backward pass (`schedule.review`).

**There is one recovery path.** Whatever stops a run (no workers, both copies of a row out of reach, a commit whose
outcome is unknown, a new driver, a restart of the whole cluster), the driver reads the job's record, asks the workers
what they hold, and goes on. Takeover is thus exercised by every other fault.

**The admitter watches drivers by calling them.** The first sketch had every node follow the queue in the catalog. The
rate of jobs grows with the nodes, so that is quadratic. Now only the admitter follows it, and its open call to each
driver is the failure detector. It never names itself as a driver, so that one crash does not need an election and a
takeover in a row.

**A cut between two workers loses no tiles.** A worker that cannot reach a holder stands down for the stage but keeps
serving. The holder is dropped only on a second accusation. Dropping the holder at once would let one isolated node
condemn all the others in turn.

**Tiles are sealed by programs, not by the engine.** Both had been planned to hash every tile. The program's seal is
made while the tile is in cache and covers memory, spill and wire, so the second pass was left out. The cost is that
the engine cannot tell who damaged a tile, and starts the whole job again (three runs at most).

**Large buffers are off the heap.** `memory` is a first-fit allocator over huge pages. On the heap, 18 GiB of tiles
would be zeroed on every job and would double the collector's target. Fresh pages still show: on four nodes of four
cores, a cluster's first 2^28 job with transposes took 2.1 s, and the next two 1.06 and 1.14 s.

## A late loss costs more than it should

At 2^30 on 16 nodes of one quiet machine, a paused node cost 2.2 to 4.1 s in seven cases of nine. With a worker or the
catalog's leader paused at 90% it cost 6.7 s, over the 5 s aimed for, though only 5% of the tasks were redone. The cause
was not traced. A late loss remakes three stages one after another, and the commit then copies the rows that the lost node
held; but a driver paused at 90% does all that too, and cost 3.0 s. So a second wait on the silent node was the suspect, and
[there were two](slow-holders.md).
