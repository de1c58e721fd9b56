# A move kept losing races after a wipe

This is open. Its cause is not known, and it has no test.

**Seen** once, in `go run ./faults/cmd/faults run --seed 552` at 8bfbbbf7, on a busy machine. It was that run's only violation: nothing was lost, and no answer was wrong.

One node was wiped, and ten seconds later another was killed and restarted. A `redistribute` that began then failed after 65 s with "the signal kept changing". Nobody else had changed or moved that signal.
In the same minute three other moves and a `close` took 28 to 42 s. All six nodes logged "there is no node for another copy, though the homes have the files".

**Guesses.** Groups may be changing their further homes so often that each commit meets a new epoch. Or `Mover.verify` refuses every try whose groups have moved.
