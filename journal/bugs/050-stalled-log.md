# A node whose log had stalled answered pings, and its requests hung

Found by a model tester that had written none of the code. The same tester suspected the two smaller faults below, which were real.

**How it showed.** With the disk of one node's log frozen, a quarter of all drops had no answer.

**Cause.** Each line was a blocking write under one lock, in the path of every change.

**Fix.** Package `logsink` waits 50 ms for a line, and then lets up to 4 MiB queue. Past that it drops lines, and later says how many. A node also ignores SIGPIPE, of which it died when its log's reader went.
On Linux it starts members from `/proc/self/exe`, so its program's file may be deleted or replaced while it runs.

**Cost.** A crash during a stall loses the queued lines. `ps` shows a member's short name as `exe`; its command is still `chirpdb-catalog`.

**Tests.** `TestANodeNeedsNeitherItsLogNorItsProgramsFile`, `TestAStalledLogHoldsUpOnlyOneLineAndSaysWhatItDropped`.
