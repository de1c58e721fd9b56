# The alert for third copies once never cleared (not traced)

- **Found by** `TestEachAlertFiresAndClears`, once, on a machine with a load of 280. Two of three nodes had been paused and resumed. No log had an error.
- **Ruled out by reading.** No group had moved, since repairs wait an hour there. A failed offer would have been logged, and a stale mark of a cut-off node would have shown it as down.
  The filler looks again whenever it has counted fewer bytes than a shard has.
- **Tried.** 64 like pairs of pauses on real processes all cleared.
- **What is left.** One node may have kept another as a suspect, which its part of the count treats as out of reach. Nothing showed that a copy was really missing.
