# Statements within every limit ran a node out of memory

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Each of these ended a node under `ulimit -v`: a `WAIT FOR JOB` of 10,000 names of 1 MB, 1,800 `string_agg`s, and 1,000 prepared statements of 400 bytes.
- **Cause.** Only SQLite's own heap was limited. What a statement held in Go was counted by items or by its text, or not at all.
- **Fix.** A run counts aggregates, sliding windows, its memo, its tables' buffers and the row on its way out (`query/memory.go`). A session counts its compiled
  statements, bound parameters and rows to act on against one quota for its user (`Session.Keep`). Four texts are compiled at once. The jobs of one statement share their options' lists.
- **Cost.** A user's sessions on a node keep at most 64 MiB, or a sixteenth of the jobs' budget. `BenchmarkRow` shows no change, on a busy machine.
- **Test.** `TestMemoryIsAskedForWhereverItIsHeld`, `TestMemoryOutsideTheEngineIsLimited`, `TestWhatSessionsKeepIsBoundedAndGivenBack`.
- **Not counted.** The descriptions of the versions that a statement has open (at most 5,000), a scan's partial sums, and about 2 MiB of a connection's buffers.
