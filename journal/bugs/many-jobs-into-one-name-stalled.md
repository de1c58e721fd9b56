# Many jobs into one name stalled under faults

- **Found by.** A model that read the journal, as a suspicion: 300 such jobs had once gone 78 s without a success.
- **How it showed.** On six local nodes, with one killed or paused every ten seconds, 300 jobs into one name took 20 to 93 s, with up to 18 s between successes. Into 300 names they took 4 s.
- **Cause.** Each commit that had lost a race took its own place in a line in the catalog. A node that failed left dozens of places for 20 s, and each held up the rest for 3 s.
  Every place also polled the whole line, which starved the catalog.
- **Fix.** A node's commits queue in its own memory, and only one of them at a time waits in the line. The same 300 took 9 and 20 s, and 900 took 46 and 74 s.
  The machine was busy with other work throughout, so these times are rough.
- **Cost.** Nodes take turns, so a commit may pass an earlier one on a node that has more waiting.
- **Test.** `TestRacingJobsEachGetAVersionInAFewTries` in `internal/storage/store` bounds the line by the number of nodes.
- **What else was tried.** Skipping the places of dead processes mended 300 jobs. With 900 the polls still stopped the catalog for a minute, and 21 jobs failed after losing driver upon driver.
