# A move kept losing races after a wipe

**Seen** once, in `go run ./faults/cmd/faults run --seed 552` at 8bfbbbf7, on a busy machine. It was that run's only violation: nothing was lost, and no answer was wrong.

One node was wiped, and ten seconds later another was killed and restarted. A `redistribute` that began then failed after 65 s with "the signal kept changing". Nobody else had changed or moved that signal.
In the same minute three other moves and a `close` took 28 to 42 s.

**Wrong guesses.** All six nodes logged that there was no node for another copy, so we suspected groups that kept changing their further homes. We also suspected the check that a mover's groups have not moved.

**Cause**, from the logs and then from a test. A node that has flapped for long is emptied, and a survey called its copies leaving. After a new epoch a mover commits only sound copies, so it refused those and began again.
But the choice of sites knew nothing of this, and each try wrote to the same node. Every return of a node begins an epoch, so every try was checked.

| Option | Verdict |
|---|---|
| Bar writes to such a node | On three nodes with one down, nothing could be written. Health may only steer. |
| Let the mover accept leaving copies unless their node is drained | A special case: a `close` and a job's commit go by the same conditions. |
| Keep health out of a survey's conditions, and let it steer the choice of sites | Taken. A commit accepts any site that the choice may give. Such a node gets a copy only if no other can take it, even if the distribution wants it. |

Repair empties the node as before, since it goes by groups. The cost is that a recording placed by hand on such a node is written elsewhere, where repair would have put it anyway.
